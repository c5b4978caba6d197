#!/usr/bin/env bash
# scripts/build-package.sh [PROGRAM] makes a Debian package in target/debian, and prints its path.
# It packs the profile-guided build, unless it is given a `larkwire` that is built already.
set -euo pipefail
program=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."

command -v cargo-deb >/dev/null || cargo install --locked cargo-deb --version '^3.8'
[ -n "$program" ] || scripts/build-profiled.sh >&2
export CARGO_TARGET_DIR=target/debian/build
install -D "${program:-target/profiled/release/larkwire}" $CARGO_TARGET_DIR/release/larkwire
cargo deb --locked --package larkwire-cli --no-build --output target/debian/
