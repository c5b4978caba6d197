#!/usr/bin/env bash
# Interceptors added after Larkwire's have their exceptions replaced, and see no LarkwireException.
# Exits 1 while the bug shows, 0 once it is gone, 2 if it could not run.
# With --control it leaves out the trigger.
exec python3 "$(dirname "$0")/rig.py" LaterInterceptors.java "$@"
