#!/usr/bin/env bash
# The Kotlin payment sample lets NotProcessed escape when the phone is offline.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" sample.py "$@"
