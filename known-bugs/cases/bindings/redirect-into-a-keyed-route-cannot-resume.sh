#!/usr/bin/env bash
# See IntoKeyedRoute.java.
exec python3 "$(dirname "$0")/rig.py" IntoKeyedRoute.java "$@"
