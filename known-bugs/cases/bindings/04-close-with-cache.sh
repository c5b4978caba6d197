#!/usr/bin/env bash
# With an OkHttp cache, Response.close() reads the whole body first, and never returns for an event stream.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" CloseWithCache.java "$@"
