#!/usr/bin/env bash
# Installs `larkwire` from a git URL and from packaged crates, and runs each one's demo outside the checkout.
# Both are built from the last commit.
set -euo pipefail
checkout=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
work=$(mktemp -d -t larkwire-install.XXXXXX)
trap 'rm -rf "$work"' EXIT
cd "$work"
# The two installs share their dependencies' builds, and nothing with the checkout.
export CARGO_TARGET_DIR=$work/target

demo() {
    echo "== the demo of the binary from $1"
    "$1/bin/larkwire" demo --phones 20 --seconds 3
}

git clone --quiet "$checkout" clone
cargo install --quiet --locked --git "file://$work/clone" --root git larkwire-cli
demo git

(cd clone && cargo package --quiet --locked --workspace --no-verify)
mkdir crates
for package in target/package/*.crate; do
    tar -xzf "$package" -C crates
done
rm -rf clone
# Until they are on a registry, the packages find each other through patches.
patches=()
for folder in "$work"/crates/*; do
    name=$(basename "${folder%-*}")
    patches+=(--config "patch.crates-io.$name.path='$folder'")
done
cargo install --quiet "${patches[@]}" --path crates/larkwire-cli-* --root packages
demo packages

echo "== the client library's dependencies"
tree=$(cd crates/larkwire-[0-9]* && cargo tree --quiet "${patches[@]}" --edges normal --prefix none)
if grep -E '^(larkwire-(edge|lab|ledger)|rusqlite|tokio-postgres) ' <<<"$tree"; then
    echo "a user of the client would build these" >&2
    exit 1
fi
echo "3 passed, 0 failed"
