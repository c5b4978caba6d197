#!/usr/bin/env bash
# A token request that inherits a payment's tags takes its key, and status() then reports a payment that never ran.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" InheritedHandle.java "$@"
