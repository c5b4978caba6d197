#!/usr/bin/env bash
# One OkHttp call runs a keyed payment twice when its retry goes to another host.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" BackupHost.java "$@"
