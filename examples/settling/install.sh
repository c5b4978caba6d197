#!/usr/bin/env bash
# Installs what the examples and their tests need, into target/settling. With all in place it needs no network.
set -euo pipefail
cd "$(dirname "$0")"
place=$PWD/../../target/settling
mkdir -p "$place"

../../crates/ledger/cluster/install.sh
[[ -x $place/venv/bin/pip ]] || python3 -m venv "$place/venv"
"$place/venv/bin/pip" install --quiet --disable-pip-version-check --requirement tests/requirements.txt
if ! cmp -s node/package.json "$place/node/installed.json"; then
    install -D -m 644 node/package.json "$place/node/package.json"
    npm install --prefix "$place/node" --silent --no-audit --no-fund --ignore-scripts
    cp node/package.json "$place/node/installed.json"
fi
