#!/usr/bin/env bash
# One OkHttp call runs a payment twice when it fails after the payment's head and the retry has a fresh timestamp.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" SignedRetry.java "$@"
