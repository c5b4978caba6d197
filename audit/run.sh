#!/usr/bin/env bash
# Audits this checkout: see README.md. LARKWIRE_RELEASED may name a `larkwire` of the release, which is otherwise built.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
release=00a40c0
old=$root/target/audit/released
unset CARGO_TARGET_DIR LARKWIRE_LEDGER

"$root/crates/ledger/cluster/install.sh"
if [ ! -f "$old/Cargo.toml" ]; then
    mkdir -p "$old"
    git -C "$root" archive $release | tar -x -C "$old"
fi
# The same phones, on the released client.
cp -a "$root/audit/actors" "$old/crates/"
(
    cd "$old"
    cargo build --quiet --release -p larkwire-audit --no-default-features
    [ -n "${LARKWIRE_RELEASED:-}" ] || cargo build --quiet --release -p larkwire-cli
) &
(cd "$root" && cargo build --quiet --release -p larkwire-cli -p larkwire-audit)
wait $!

# Copies, so that a build meanwhile does not change what a restart runs.
bin=$(mktemp -d)
trap 'rm -r "$bin"' EXIT
cp "$root"/target/release/larkwire{,-audit} "$bin"
python3 -B "$root/audit/main.py" "$@" --programs "$bin"/larkwire{,-audit} \
    "${LARKWIRE_RELEASED:-$old/target/release/larkwire}" "$old/target/release/larkwire-audit"
