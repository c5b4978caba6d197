#!/usr/bin/env bash
# See ClosedStream.java.
exec python3 "$(dirname "$0")/rig.py" ClosedStream.java "$@"
