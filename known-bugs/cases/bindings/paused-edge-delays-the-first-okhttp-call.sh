#!/usr/bin/env bash
# See PausedEdge.java.
exec python3 "$(dirname "$0")/rig.py" PausedEdge.java "$@"
