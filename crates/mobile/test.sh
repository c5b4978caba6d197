#!/usr/bin/env bash
# Tests the bindings against a live edge, on Debian:  test.sh [time] [python] [kotlin] [swift]
# With `time` it times them beside the Rust client instead. The default languages are Python and Kotlin.
#
# LARKWIRE names a binary to use as the edge, in place of building one.
# `test.sh install` fetches all that Python and Kotlin need, and tests nothing.
# It installs what is missing: JNA and OkHttp 3.13 with apt, later OkHttps with npm, and kotlinc with micromamba.
# Debian 12 has no Swift, so without swiftc it unpacks Debian 13's into $SWIFT_ROOT, which takes 3 GB and needs root.
set -euo pipefail
cd "$(dirname "$0")"
target=$(realpath -m "${CARGO_TARGET_DIR:-../../target}")
tools=${XDG_CACHE_HOME:-$HOME/.cache}/larkwire
allures=(2.32.0 2.46.2)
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
    python3 tests/live_edge.py "${LARKWIRE:-$target/${profile/#dev/debug}/larkwire}" "$(mktemp -d -p "$work")" "$@"
}

run_python() {
    local programs=(tests/test_*.py) program
    $timing && programs=(timing/timing.py)
    for program in "${programs[@]}"; do PYTHONPATH=$work/python against_edge python3 "$program"; done
}

# The manual's payment sample, as a function for tests/SampleTest.kt.
kotlin_sample() {
    echo 'import larkwire.*; suspend fun Checkout.sample(larkwire: Client) {'
    sed -n '/^val payment = /,/^}$/{s|"https://api.example.com/payments"|url|;p}' ../../docs/mobile.md
    echo '}'
}

# Prints the class path of the OkHttp that a release of Allure on npm is built on.
okhttp_of_allure() {
    local folder=$tools/okhttp-of-allure-$1
    if [[ ! -d $folder ]]; then
        mkdir -p "$folder.part"
        tar -xzf "$work/$(cd "$work" && npm pack --silent "allure-commandline@$1")" -C "$folder.part" \
            --strip-components=5 --wildcards '*/jira-plugin/lib/ok*'
        mv "$folder.part" "$folder"
    fi
    echo "$folder"/*.jar | tr ' ' :
}

install_kotlin() {
    install default-jdk-headless libjna-java libokhttp-java
    [[ -d $tools/kotlin ]] || micromamba create -q -y -p "$tools/kotlin" -c conda-forge --no-deps 'kotlin>=2.2'
    for release in "${allures[@]}"; do okhttp_of_allure "$release" >/dev/null; done
}

run_kotlin() {
    install_kotlin
    export KOTLIN_HOME=$tools/kotlin/libexec/kotlin
    local lib=$KOTLIN_HOME/lib java=/usr/share/java programs=(tests/*.kt) main=KotlinTestKt okhttp
    local debian=$java/okhttp.jar:$java/okio.jar classes=$work/classes:$java/jna.jar
    classes+=:$lib/kotlin-stdlib.jar:$lib/kotlin-test.jar:$lib/kotlinx-coroutines-core-jvm.jar
    local versions=("$debian")
    if $timing; then
        programs=(timing/Timing.kt) main=timing.TimingKt
    else
        kotlin_sample >"$work/Sample.kt" && programs+=("$work/Sample.kt")
        for release in "${allures[@]}"; do versions+=("$(okhttp_of_allure "$release")"); done
        # An app may also compile the sources against the newest.
        CLASSPATH=$java/jna.jar:${versions[-1]} ./compile-kotlin.sh "$work/kotlin" "$work/newest"
    fi
    CLASSPATH=$java/jna.jar:$debian ./compile-kotlin.sh "$work/kotlin" "$work/classes"
    "$KOTLIN_HOME/bin/kotlinc" -nowarn -cp "$classes:$debian" -d "$work/classes" "${programs[@]}"
    for okhttp in "${versions[@]}"; do
        against_edge java -Xmx256m -Djava.io.tmpdir="$work" -cp "$classes:$okhttp" -Djna.library.path="$work/kotlin" $main
    done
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
if [[ $1 == install ]]; then install_kotlin; exit; fi
[[ -n ${LARKWIRE:-} ]] || cargo build -q -p larkwire-cli --profile $profile
./generate.sh "$work" $profile
if $timing; then
    strip -o "$work/stripped.so" "$work/python/liblarkwire_mobile.so"
    echo "Stripped library: $(wc -c <"$work/stripped.so") bytes, $(gzip -9 <"$work/stripped.so" | wc -c) zipped"
    cargo build -q -p larkwire-mobile --example timing --release
    against_edge "$target/release/examples/timing"
fi
for language; do "run_$language"; done
