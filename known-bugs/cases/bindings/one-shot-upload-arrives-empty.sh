#!/usr/bin/env bash
# See OneShot.java.
exec python3 "$(dirname "$0")/rig.py" OneShot.java "$@"
