#!/usr/bin/env bash
# Two overlapping runs of the Kotlin payment sample lose the stored handle, and the next run charges again.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" sample_overlap.py "$@"
