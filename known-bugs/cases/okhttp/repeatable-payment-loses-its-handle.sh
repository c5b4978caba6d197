#!/usr/bin/env bash
# See Owner.java. Needs $LARKWIRE and $BINDINGS. Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run. Takes --control.
exec python3 "$(dirname "$0")/rig.py" Owner.java c "$@"
