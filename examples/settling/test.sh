#!/usr/bin/env bash
# Tests `larkwire check-backend` and the examples on a PostgreSQL of their own. Arguments go to pytest.
# LARKWIRE is the program to test, by default the debug build.
set -euo pipefail
cd "$(dirname "$0")"
target=$PWD/../../target

./install.sh
export LARKWIRE=${LARKWIRE:-$target/debug/larkwire} NODE_PATH=$target/settling/node/node_modules
exec "$target/settling/venv/bin/python" -B -m pytest -p no:cacheprovider -rfEs tests "$@"
