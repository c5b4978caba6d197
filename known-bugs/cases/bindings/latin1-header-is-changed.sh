#!/usr/bin/env bash
# The bindings silently change a response header that is not UTF-8.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" latin1.py "$@"
