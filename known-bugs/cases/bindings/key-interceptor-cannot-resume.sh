#!/usr/bin/env bash
# See KeyedResume.java.
exec python3 "$(dirname "$0")/rig.py" KeyedResume.java "$@"
