#!/usr/bin/env bash
# Builds `larkwire` from the last commit as a user would, outside the checkout, and runs its demo.
#
#     scripts/check-install.sh clone     # the README's command, in a fresh clone
#     scripts/check-install.sh git       # cargo install, from a git URL
#     scripts/check-install.sh crates    # cargo install, from packaged crates
set -euo pipefail
way=${1:?usage: check-install.sh clone|git|crates}
checkout=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
work=$(mktemp -d -t larkwire-install.XXXXXX)
trap 'rm -rf "$work"' EXIT
cd "$work"
# The builds of dependencies are kept for the next run, and nothing of Larkwire's is.
export CARGO_TARGET_DIR=$checkout/target/installs/$way
rm -rf "$CARGO_TARGET_DIR"/release/{,.fingerprint/,build/,deps/}*larkwire*

# The clone's build is optimised as a user's is. The other two show that nothing is missing, in a quarter of the time.
[[ $way == clone ]] || export CARGO_PROFILE_RELEASE_OPT_LEVEL=0 CARGO_PROFILE_RELEASE_LTO=off

on_own_loopback() { unshare --map-root-user --net bash -ec "ip link set lo up; $1"; }

demo() { on_own_loopback "installed/bin/larkwire demo --phones 20 --seconds 3"; }

from_clone() {
    cd clone
    cargo fetch --quiet --locked
    command=$(grep --max-count=1 '^cargo run' README.md)
    on_own_loopback "$command"
    git diff --exit-code
}

from_git() {
    cargo install --quiet --locked --git "file://$work/clone" --root installed larkwire-cli
    demo
}

from_crates() {
    (cd clone && CARGO_TARGET_DIR=$work/packed cargo package --quiet --locked --workspace --no-verify)
    mkdir crates
    for package in packed/package/*.crate; do
        tar -xzf "$package" -C crates
    done
    rm -rf clone
    # Until they are on a registry, the packages find each other through patches.
    patches=()
    for folder in "$work"/crates/*; do
        name=$(basename "${folder%-*}")
        patches+=(--config "patch.crates-io.$name.path='$folder'")
    done
    cargo install --quiet "${patches[@]}" --path crates/larkwire-cli-* --root installed
    demo

    tree=$(cd crates/larkwire-[0-9]* && cargo tree --quiet "${patches[@]}" --edges normal --prefix none)
    if grep -E '^(larkwire-(edge|lab|ledger)|rusqlite|tokio-postgres) ' <<<"$tree"; then
        echo "a user of the client would build these" >&2
        exit 1
    fi
}

git clone --quiet "$checkout" clone
"from_$way"
