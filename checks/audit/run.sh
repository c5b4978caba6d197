#!/usr/bin/env bash
# Audits this checkout: see README.md. AUDITED may name a commit to audit in its place.
# LARKWIRE may name that code's `larkwire`, and LARKWIRE_0_5_0 that release's. They are otherwise built.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
unset CARGO_TARGET_DIR LARKWIRE_LEDGER

# unpack COMMIT FOLDER: prints where that commit's source is, with today's phones and backends in its FOLDER.
unpack() {
    local tree
    tree=$root/target/audit/$(git -C "$root" rev-parse --short "$1")
    if [ ! -f "$tree/Cargo.toml" ]; then
        mkdir -p "$tree"
        git -C "$root" archive "$1" | tar -x -C "$tree"
    fi
    cp -a "$root/checks/audit/actors" "$tree/$2/"
    echo "$tree"
}

old=$(unpack 23a23d1e audit)
new=$root
[ -z "${AUDITED:-}" ] || new=$(unpack "$AUDITED" checks/audit)
"$new/crates/ledger/cluster/install.sh"
(
    cd "$old"
    cargo build --quiet --release -p larkwire-audit
    [ -n "${LARKWIRE_0_5_0:-}" ] || cargo build --quiet --release -p larkwire-cli
) &
packages=(-p larkwire-audit)
[ -n "${LARKWIRE:-}" ] || packages+=(-p larkwire-cli --features larkwire-cli/saved-tickets)
(cd "$new" && cargo build --quiet --release "${packages[@]}")
wait $!

# Copies, so that a build meanwhile does not change what a restart runs.
bin=$(mktemp -d)
trap 'rm -r "$bin"' EXIT
cp "${LARKWIRE:-$new/target/release/larkwire}" "$bin/larkwire"
cp "$new/target/release/larkwire-audit" "$bin"
python3 -B "$root/checks/audit/main.py" "$@" --programs "$bin"/larkwire{,-audit} \
    "${LARKWIRE_0_5_0:-$old/target/release/larkwire}" "$old/target/release/larkwire-audit" \
    "$new/crates/ledger/cluster/cluster"
