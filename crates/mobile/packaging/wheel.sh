#!/usr/bin/env bash
# Builds a Python wheel for this machine:  wheel.sh OUT
#
# It needs maturin 1.16 or later, cmake, git, a C++ compiler and libclang.
# With SAVED_TICKETS=no it needs only maturin, and the library refuses a `ticket_folder`.
set -euo pipefail
out=${1:?usage: wheel.sh OUT}
command -v maturin >/dev/null || { echo "maturin is missing: run 'pip install maturin'" >&2 && exit 2; }
here=$(cd "$(dirname "$0")" && pwd)

build=(maturin build --release --manifest-path "$here/../Cargo.toml" --out "$out")
[[ ${SAVED_TICKETS:-} != no ]] || build+=(--no-default-features)
PATH=$here:$PATH "${build[@]}"
