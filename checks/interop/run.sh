#!/usr/bin/env bash
# Tests Larkwire against other people's HTTP/3 and QPACK, on a lossy link, and beside nginx. Arguments go to pytest.
#
# It needs Debian 12 or later. The peers go in target/interop, but for Chromium, which is installed system-wide
# if it is missing. QIFS_DIR is a checkout of github.com/qpackers/qifs, and WORKLOAD a file for the stock client.
# Without them it looks in ../shared, for qifs/qifs.tar.xz and workloads/rush_hour.py, and else does without.
# RELEASED is a build of the released `larkwire`. The peers in bench/ need cmake and libclang.
set -euo pipefail

cd "$(dirname "$0")/../.."
peers=$PWD/target/interop
shared=$PWD/../shared

checks/interop/install.sh

if [[ -z ${QIFS_DIR:-} && -f $shared/qifs/qifs.tar.xz ]]; then
    export QIFS_DIR=$peers/qifs
    mkdir -p "$QIFS_DIR"
    tar -xf "$shared/qifs/qifs.tar.xz" -C "$QIFS_DIR"
fi
if [[ -z ${WORKLOAD:-} ]]; then
    export WORKLOAD=$peers/workload.jsonl
    if [[ -f $shared/workloads/rush_hour.py ]]; then
        python3 "$shared/workloads/rush_hour.py" --seconds 40 >"$WORKLOAD"
    else
        generate=true
    fi
fi

cargo build --release --package larkwire-cli --features saved-tickets --target-dir target
cargo build --release --manifest-path bench/Cargo.toml --target-dir bench/target --workspace
[[ -z ${generate:-} ]] || bench/target/release/compare write-workload >"$WORKLOAD"
RELEASED=${RELEASED:-$(checks/interop/build-released.sh "$peers/released")}
export RELEASED

export PATH=$peers/curl/bin:$peers/ngtcp2/bin:$peers/nginx/bin:$peers/venv/bin:$PATH
PATH=$PWD/target/release:$PWD/bench/target/release:$PATH
# Tests that share a module's servers stay in one process (conftest.py).
pytest -p no:cacheprovider --numprocesses=auto --maxprocesses=16 --dist=loadgroup -rfEs checks/interop "$@"
