#!/usr/bin/env bash
# Tests the bindings against a live edge, on Debian:  test.sh [time] [python] [kotlin] [swift]
# With `time` it times them beside the Rust client instead. The default languages are Python and Kotlin.
#
# It installs what is missing: JNA and OkHttp with apt, and kotlinc with micromamba. Debian 12 has no Swift, so
# without swiftc it unpacks Debian 13's into $SWIFT_ROOT, which takes 3 GB and needs root.
set -euo pipefail
cd "$(dirname "$0")"
target=$(realpath -m "${CARGO_TARGET_DIR:-../../target}")
tools=${XDG_CACHE_HOME:-$HOME/.cache}/larkwire
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

timing=false profile=dev
if [[ ${1:-} == time ]]; then timing=true profile=release && shift; fi
(($#)) || set -- python kotlin

install() {
    dpkg -s "$@" >/dev/null 2>&1 && return
    apt-get update -qq
    apt-get -o DPkg::Lock::Timeout=300 install -qq -y --no-install-recommends "$@" >/dev/null
}

against_edge() {
    python3 tests/live_edge.py "$target/${profile/#dev/debug}/larkwire" "$(mktemp -d -p "$work")" "$@"
}

run_python() {
    local program=tests/test_python.py
    $timing && program=timing/timing.py
    PYTHONPATH=$work/python against_edge python3 $program
}

run_kotlin() {
    install default-jdk-headless libjna-java libokhttp-java
    [[ -d $tools/kotlin ]] || micromamba create -q -y -p "$tools/kotlin" -c conda-forge --no-deps 'kotlin>=2.2'
    local lib=$tools/kotlin/libexec/kotlin/lib java=/usr/share/java program=tests/KotlinTest.kt main=KotlinTestKt
    $timing && program=timing/Timing.kt main=timing.TimingKt
    local classes=$work/classes:$lib/kotlin-stdlib.jar:$lib/kotlin-test.jar:$lib/kotlinx-coroutines-core-jvm.jar
    classes+=:$java/jna.jar:$java/okhttp.jar:$java/okio.jar
    mkdir "$work/classes"
    "$lib/../bin/kotlinc" -nowarn -cp "$classes" -d "$work/classes" "$work/kotlin" $program
    javac -cp "$classes" -d "$work/classes" "$work"/kotlin/larkwire/*.java
    against_edge java -cp "$classes" -Djna.library.path="$work/kotlin" $main
}

run_swift() {
    local program=tests/SwiftTest.swift folder=$work/swift inside=()
    $timing && program=timing/Timing.swift
    cp $program "$folder/Main.swift"
    if ! command -v swiftc >/dev/null; then
        local root=${SWIFT_ROOT:-$tools/swift}
        if [[ ! -e $root/usr/bin/swiftc && ! -L $root/usr/bin/swiftc ]]; then
            install debootstrap
            debootstrap --variant=minbase --include=swiftlang,swiftlang-dev,libc6-dev,libstdc++-14-dev \
                trixie "$root" >/dev/null
        fi
        folder=/larkwire inside=(unshare --root="$root" --mount-proc)
        rm -rf "${root:?}$folder" && cp -R "$work/swift" "$root$folder"
    fi
    "${inside[@]}" swiftc -O -parse-as-library "$folder"/{Larkwire,Extras,Main}.swift -o "$folder/main" \
        -Xcc -fmodule-map-file="$folder/LarkwireFFI.modulemap" -L "$folder" -llarkwire_mobile
    against_edge "${inside[@]}" env LD_LIBRARY_PATH="$folder" "$folder/main"
}

install openssl
cargo build -q -p larkwire-cli --profile $profile
./generate.sh "$work" $profile
if $timing; then
    strip -o "$work/stripped.so" "$work/python/liblarkwire_mobile.so"
    echo "Stripped library: $(wc -c <"$work/stripped.so") bytes, $(gzip -9 <"$work/stripped.so" | wc -c) zipped"
    cargo build -q -p larkwire-mobile --example timing --release
    against_edge "$target/release/examples/timing"
fi
for language; do "run_$language"; done
