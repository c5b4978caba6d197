#!/usr/bin/env bash
# A call ends as NotProcessed although its POST ran through OkHttp.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" FalseNotProcessed.java "$@"
