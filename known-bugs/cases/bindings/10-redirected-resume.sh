#!/usr/bin/env bash
# Resuming a payment that OkHttp sent on after a 307 charges again, or can never succeed.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" RedirectedResume.java "$@"
