#!/usr/bin/env bash
# The read timeout runs while the app is not reading.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" TimeoutBetweenReads.java "$@"
