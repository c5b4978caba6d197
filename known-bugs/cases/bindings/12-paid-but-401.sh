#!/usr/bin/env bash
# A resumed payment that has run ends as a plain 401.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" PaidBut401.java "$@"
