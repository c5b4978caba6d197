#!/usr/bin/env bash
# Builds what the cases start, since they have no network:  build.sh [program] [apps] [released]
set -euo pipefail
cd "$(dirname "$0")/.."
(($#)) || set -- program apps released

program() {
    cargo build --quiet --locked --release --package larkwire-cli
}

apps() {
    cargo build --quiet --locked --package larkwire-case-apps
    crates/mobile/generate.sh target/ci/generated dev
}

released() {
    printf '%s\n' 00a40c0 c16994b 976cd9b ba82fcae | xargs -n 1 -P 4 interop/build-released.sh target/interop/released >/dev/null
}

for part; do "$part"; done
