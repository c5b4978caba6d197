#!/usr/bin/env bash
# Builds a released `larkwire` into a folder, once, and prints its path. With no history it prints none.
#
#     checks/interop/build-released.sh DIR [COMMIT]    # 0.5.0 by default
set -euo pipefail

commit=${2:-23a23d1e}
dir=$(realpath -m "$1")/$commit
cd "$(dirname "$0")/../.."

if [[ ! -x $dir/larkwire ]]; then
    if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
        echo "This checkout does not have commit $commit, so the tests against that release will be skipped." >&2
        exit
    fi
    mkdir -p "$dir/source"
    git archive "$commit" | tar -x -C "$dir/source"
    # Its dev profile is optimised enough, and builds in a fraction of the time.
    CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0 cargo build --quiet --locked --package larkwire-cli \
        --manifest-path "$dir/source/Cargo.toml" --target-dir "$dir/source/target"
    mv "$dir/source/target/debug/larkwire" "$dir/larkwire"
    rm -r "$dir/source"
fi
echo "$dir/larkwire"
