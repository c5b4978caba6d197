#!/usr/bin/env bash
# See RedirectedRetry.java.
exec python3 "$(dirname "$0")/rig.py" RedirectedRetry.java "$@"
