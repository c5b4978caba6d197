#!/usr/bin/env bash
# In Python, every request hangs in a process forked after the first request.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" fork.py "$@"
