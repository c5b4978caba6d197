#!/usr/bin/env bash
# Where UDP is blocked, an upload fails once it has taken the read timeout, although it is moving.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" UploadWithoutUdp.java "$@"
