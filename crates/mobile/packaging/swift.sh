#!/usr/bin/env bash
# Builds a Swift package:  swift.sh OUT
#
# On macOS it is for iOS and its simulator. That needs Xcode, cmake, and Rust's targets aarch64-apple-ios,
# aarch64-apple-ios-sim and x86_64-apple-ios. On Linux it is for this machine.
# With SAVED_TICKETS=no it leaves out BoringSSL, and the library refuses a `ticketFolder`.
set -euo pipefail
out=${1:?usage: swift.sh OUT}
if [[ $OSTYPE == darwin* ]] && ! command -v xcodebuild >/dev/null; then
    echo "xcodebuild is missing: install Xcode" >&2 && exit 2
fi
here=$(cd "$(dirname "$0")" && pwd)
target=${CARGO_TARGET_DIR:-$here/../../../target}
library=liblarkwire_mobile.a
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

build=(cargo rustc --manifest-path "$here/../Cargo.toml" --locked --lib --crate-type staticlib)
[[ ${SAVED_TICKETS:-} != no ]] || build+=(--no-default-features)

copy_headers_to() {
    mkdir -p "$1"
    cp "$work/swift/LarkwireFFI.h" "$1"
    cp "$work/swift/LarkwireFFI.modulemap" "$1/module.modulemap"
}

for_ios() {
    for triple in aarch64-apple-ios aarch64-apple-ios-sim x86_64-apple-ios; do
        IPHONEOS_DEPLOYMENT_TARGET=13.0 "${build[@]}" --profile phone --target $triple
    done
    lipo -create "$target"/{aarch64-apple-ios-sim,x86_64-apple-ios}/phone/$library -output "$work/$library"
    # Xcode copies the headers of all frameworks into one folder, where two module maps would collide.
    copy_headers_to "$work/headers/LarkwireFFI"
    rm -rf "$out/LarkwireFFI.xcframework"
    xcodebuild -create-xcframework -output "$out/LarkwireFFI.xcframework" \
        -library "$target/aarch64-apple-ios/phone/$library" -headers "$work/headers" \
        -library "$work/$library" -headers "$work/headers"
}

for_linux() {
    "${build[@]}" --release
    copy_headers_to "$out/LarkwireFFI"
    cp "$target/release/$library" "$out/LarkwireFFI"
}

"$here/../generate.sh" "$work" dev
mkdir -p "$out/Sources/Larkwire"
cp "$work"/swift/*.swift "$out/Sources/Larkwire"
cp "$here/Package.swift" "$here/../../../LICENSE" "$out"
if [[ $OSTYPE == darwin* ]]; then for_ios; else for_linux; fi
echo "Wrote $out"
