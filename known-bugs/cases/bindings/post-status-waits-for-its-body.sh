#!/usr/bin/env bash
# See SlowBody.java.
exec python3 "$(dirname "$0")/rig.py" SlowBody.java "$@"
