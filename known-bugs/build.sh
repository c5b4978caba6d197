#!/usr/bin/env bash
# Builds what the cases start, since they have no network:  build.sh [programs] [released] [apps] [bindings]
set -euo pipefail
cd "$(dirname "$0")/.."
built=$PWD/target/known-bugs
tools=${XDG_CACHE_HOME:-$HOME/.cache}/larkwire
(($#)) || set -- programs released apps bindings

programs() {
    cargo build --quiet --locked --release --package larkwire-cli
    cargo build --quiet --locked --release --package larkwire-audit
}

released() {
    printf '%s\n' 00a40c0 c16994b 976cd9b | xargs -n 1 -P 3 interop/build-released.sh target/interop/released >/dev/null
}

apps() {
    compgen -G 'known-bugs/apps/src/bin/*.rs' >/dev/null || return 0
    cp Cargo.lock known-bugs/apps/
    cargo build --quiet --release --manifest-path known-bugs/apps/Cargo.toml --target-dir "$built/apps"
}

bindings() {
    local out=$built/bindings jna=/usr/share/java/jna.jar okhttp
    okhttp=$(echo "$tools"/okhttp-of-allure-2.32.0/*.jar | tr ' ' :)
    export KOTLIN_HOME=$tools/kotlin/libexec/kotlin
    rm -rf "$out"
    CARGO_TERM_QUIET=true crates/mobile/generate.sh "$out" dev
    CLASSPATH=$jna:$okhttp crates/mobile/compile-kotlin.sh "$out/kotlin" "$out/classes"
    ln -s "$KOTLIN_HOME" "$out/kotlin-home"
    echo "$okhttp" >"$out/okhttp.classpath"
    echo "$out/classes:$jna:$KOTLIN_HOME/lib/kotlin-stdlib.jar:$KOTLIN_HOME/lib/kotlinx-coroutines-core-jvm.jar" \
        >"$out/larkwire.classpath"
}

for part; do "$part"; done
