#!/usr/bin/env bash
# Builds what the cases start, since they have no network:  build.sh [program] [released]
set -euo pipefail
cd "$(dirname "$0")/.."
(($#)) || set -- program released

program() {
    cargo build --quiet --locked --release --package larkwire-cli
}

released() {
    printf '%s\n' 00a40c0 c16994b 976cd9b | xargs -n 1 -P 3 interop/build-released.sh target/interop/released >/dev/null
}

for part; do "$part"; done
