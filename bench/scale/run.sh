#!/usr/bin/env bash
# Builds the edge and the stock client, installs nginx and HAProxy in bench/target/peers, and runs scale.py.
# For the scenarios and flags: bench/scale/run.sh --help
set -euo pipefail

root=$(realpath "$(dirname "$0")/../..")
cargo build --release --manifest-path "$root/Cargo.toml" --package larkwire-cli --features saved-tickets
cargo build --release --manifest-path "$root/bench/Cargo.toml" --package compare
SUITE=forky "$root/bench/debian13.sh" "$root/bench/target/peers/nginx" nginx >&2
"$root/bench/debian13.sh" "$root/bench/target/peers/haproxy" haproxy >&2
ulimit -n "$(ulimit -Hn)"
exec python3 -B "$root/bench/scale/scale.py" "$@"
