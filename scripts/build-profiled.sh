#!/usr/bin/env bash
# Builds the program to deploy, target/profiled/release/larkwire, with profile-guided optimisation.
# It builds once with counters, runs phones through that edge for about a minute, and builds again.
#
# It needs openssl, curl, and an llvm-profdata of rustc's LLVM version: `rustup component add llvm-tools`, or one on the PATH.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$(rustc --print target-libdir)/../bin:$PATH
llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
if [[ $(llvm-profdata --version 2>&1) != *"version $llvm."* ]]; then
    echo "found no llvm-profdata of LLVM $llvm: run 'rustup component add llvm-tools'" >&2
    exit 1
fi
work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -r "$work"' EXIT
export LLVM_PROFILE_FILE=$work/build/%p.profraw
counting=target/profiled/counting/release/larkwire
profile=$PWD/target/profiled/larkwire.profdata

# build FOLDER RUSTC_FLAG
build() {
    CARGO_TARGET_DIR=$1 RUSTFLAGS="${RUSTFLAGS:-} $2" cargo build --locked --release --package larkwire-cli
}

# serve COMMAND FLAG...: starts it, and sets `address` to where it listens.
serve() {
    mkfifo "$work/$1"
    $counting "$@" --listen 127.0.0.1:0 >"$work/$1" &
    read -r _ _ address _ <"$work/$1"
}

train() {
    openssl req -x509 -subj /CN=edge.test -addext subjectAltName=DNS:edge.test -addext basicConstraints=critical,CA:FALSE \
        -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout "$work/key.pem" -out "$work/cert.pem" 2>/dev/null
    LLVM_PROFILE_FILE=$work/lab/%p.profraw
    serve backend
    LLVM_PROFILE_FILE=$work/edge.profraw serve edge --backend "http://$address" --workers 1 --hedge --cache /map \
        --cert "$work/cert.pem" --key "$work/key.pem" --ledger "$work/ledger"
    # One app of three has its tiles cached. The held-out apps stay unseen.
    for load in "--kind trips --apps tuning --seconds 25 --link city" "--seconds 8 --link city" "--seconds 3 --standard"; do
        $counting fleet --edge "$address" --ca "$work/cert.pem" --server-name edge.test --phones 200 --cold $load
    done
    # Code that never ran would be built for size.
    for protocol in --http2 --http1.1; do
        for request in "" "--data 52.5,13.4"; do
            curl --silent --show-error --fail --noproxy '*' --cacert "$work/cert.pem" --connect-to "edge.test:443:$address" \
                $protocol $request "https://edge.test/bytes/{400,900,25000}?[1-500]" >/dev/null
        done
    done
    # Each process writes its profile as it exits.
    jobs -p | xargs kill
    wait
    # The phones run much of the edge's code with other branches taken, so the edge's counts weigh more.
    llvm-profdata merge --output "$work/all.profdata" --weighted-input="8,$work/edge.profraw" "$work"/lab/*.profraw
}

build target/profiled/counting -Cprofile-generate
# A profile is kept for as long as the program and this script are unchanged.
if [[ $counting -nt $profile || scripts/build-profiled.sh -nt $profile ]]; then
    train
    # Every crate is built anew with the new profile.
    rm -rf target/profiled/release
    mv "$work/all.profdata" "$profile"
fi
build target/profiled "-Cprofile-use=$profile"
echo "built target/profiled/release/larkwire"
