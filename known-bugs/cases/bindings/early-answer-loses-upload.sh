#!/usr/bin/env bash
# With the interceptor, an upload that is answered early with over 256 KiB is cut when its response is closed.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" EarlyAnswer.java "$@"
