#!/usr/bin/env bash
# Builds what the cases start, since they have no network:  build.sh [program] [apps]
set -euo pipefail
cd "$(dirname "$0")/../.."
(($#)) || set -- program apps

program() {
    cargo build --quiet --locked --release --package larkwire-cli --features saved-tickets
    for release in 23a23d1e 5fba7e78; do checks/interop/build-released.sh target/interop/released $release >/dev/null; done
}

apps() {
    cargo build --quiet --locked --package larkwire-case-apps
    crates/mobile/generate.sh target/ci/generated dev
}

for part; do "$part"; done
