#!/usr/bin/env bash
# Call.cancel() does nothing to a response that is not being read, and 16 of them stop other downloads.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" CancelIdle.java "$@"
