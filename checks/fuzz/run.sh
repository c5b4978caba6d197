#!/usr/bin/env bash
# Fuzzes every target at once, for SECONDS each (default 60). Needs cargo-fuzz.
set -euo pipefail
cd "$(dirname "$0")"

# The code under test is safe Rust, so a sanitizer would only slow it down.
flags=(--fuzz-dir . --sanitizer none --debug-assertions)
cargo fuzz build "${flags[@]}"
cargo fuzz list --fuzz-dir . | xargs -P 0 -I {} \
    cargo fuzz run "${flags[@]}" {} -- -max_total_time="${1:-60}" -verbosity=0 -print_funcs=0 -print_final_stats=1
