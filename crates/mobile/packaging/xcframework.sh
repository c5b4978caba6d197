#!/usr/bin/env bash
# Builds a Swift package around an XCFramework for iOS and its simulator:  xcframework.sh OUT
#
# It needs macOS with Xcode, cmake, and Rust's targets aarch64-apple-ios, aarch64-apple-ios-sim and x86_64-apple-ios.
set -euo pipefail
out=${1:?usage: xcframework.sh OUT}
command -v xcodebuild >/dev/null || { echo "xcodebuild is missing: this needs macOS with Xcode" >&2 && exit 2; }
here=$(cd "$(dirname "$0")" && pwd)
target=${CARGO_TARGET_DIR:-$here/../../../target}
library=liblarkwire_mobile.a
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

"$here/../generate.sh" "$work" dev
for triple in aarch64-apple-ios aarch64-apple-ios-sim x86_64-apple-ios; do
    IPHONEOS_DEPLOYMENT_TARGET=13.0 cargo rustc --manifest-path "$here/../Cargo.toml" --locked --lib \
        --profile phone --target $triple --crate-type staticlib
done
lipo -create "$target"/{aarch64-apple-ios-sim,x86_64-apple-ios}/phone/$library -output "$work/$library"

# Xcode copies the headers of all frameworks into one folder, where two module maps would collide.
mkdir -p "$work/headers/LarkwireFFI" "$out/Sources/Larkwire"
cp "$work/swift/LarkwireFFI.h" "$work/headers/LarkwireFFI"
cp "$work/swift/LarkwireFFI.modulemap" "$work/headers/LarkwireFFI/module.modulemap"
rm -rf "$out/LarkwireFFI.xcframework"
xcodebuild -create-xcframework -output "$out/LarkwireFFI.xcframework" \
    -library "$target/aarch64-apple-ios/phone/$library" -headers "$work/headers" \
    -library "$work/$library" -headers "$work/headers"

cp "$work"/swift/*.swift "$out/Sources/Larkwire"
cat >"$out/Package.swift" <<'END'
// swift-tools-version:5.9
import PackageDescription

let package = Package(
    name: "Larkwire",
    platforms: [.iOS(.v13)],
    products: [.library(name: "Larkwire", targets: ["Larkwire"])],
    targets: [
        .binaryTarget(name: "LarkwireFFI", path: "LarkwireFFI.xcframework"),
        .target(name: "Larkwire", dependencies: ["LarkwireFFI"], linkerSettings: [.linkedFramework("Security"), .linkedLibrary("c++")]),
    ]
)
END
echo "Wrote $out"
