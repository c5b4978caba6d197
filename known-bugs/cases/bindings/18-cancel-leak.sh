#!/usr/bin/env bash
# Cancelling a send or read whose result is ready leaks the whole response.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" cancel_leak.py "$@"
