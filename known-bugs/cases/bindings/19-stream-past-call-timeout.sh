#!/usr/bin/env bash
# An event stream is cut at callTimeout although the timeout was lifted for it.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" StreamPastCallTimeout.java "$@"
