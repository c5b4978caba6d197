#!/usr/bin/env bash
# Builds the Android library:  aar.sh OUT.aar [ABI...]
#
# It needs the NDK in $ANDROID_NDK_HOME, Rust's target for each ABI, cmake, libclang, a JDK,
# Kotlin 2.2 or later in $KOTLIN_HOME, and the jars of JNA, OkHttp and Okio in $CLASSPATH.
# Those are only compiled against: the app brings its own.
set -euo pipefail
aar=${1:?usage: aar.sh OUT.aar [ABI...]} && shift
[[ $aar == /* ]] || aar=$PWD/$aar
(($#)) || set -- arm64-v8a armeabi-v7a x86_64
: "${CLASSPATH:?set it to the jars of JNA, OkHttp and Okio}" "${KOTLIN_HOME:?set it to the folder of the Kotlin compiler}"
ndk=$(echo "${ANDROID_NDK_HOME:?set it to the folder of the NDK}"/toolchains/llvm/prebuilt/*/bin)
here=$(cd "$(dirname "$0")" && pwd)
target=${CARGO_TARGET_DIR:-$here/../../../target}
api=24
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

for abi; do
    case $abi in
    arm64-v8a) triple=aarch64-linux-android ;;
    armeabi-v7a) triple=armv7-linux-androideabi ;;
    x86_64) triple=x86_64-linux-android ;;
    x86) triple=i686-linux-android ;;
    *) echo "unknown ABI $abi: use arm64-v8a, armeabi-v7a, x86_64 or x86" >&2 && exit 2 ;;
    esac
    clang=$ndk/${triple/armv7/armv7a}$api-clang
    # Android 15 and later may have pages of 16 KiB. BoringSSL's C++ runtime is linked in, as an app may have none.
    BORING_BSSL_RUST_CPPLIB=c++_static \
        TARGET_CC=$clang TARGET_AR=$ndk/llvm-ar cargo rustc --manifest-path "$here/../Cargo.toml" --locked --lib \
        --profile phone --target $triple -- -C linker="$clang" -C link-arg=-lc++abi -C link-arg=-Wl,-z,max-page-size=16384
    mkdir -p "$work/aar/jni/$abi"
    "$ndk/llvm-strip" -o "$work/aar/jni/$abi/liblarkwire_mobile.so" "$target/$triple/phone/liblarkwire_mobile.so"
done

"$here/../generate.sh" "$work" dev
"$here/../compile-kotlin.sh" "$work/kotlin" "$work/classes"
jar --create --file "$work/aar/classes.jar" -C "$work/classes" .
cp "$here/../kotlin/proguard.txt" "$work/aar"
touch "$work/aar/R.txt"
cat >"$work/aar/AndroidManifest.xml" <<END
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="larkwire.android">
    <uses-sdk android:minSdkVersion="$api" />
    <uses-permission android:name="android.permission.INTERNET" />
</manifest>
END
jar --create --no-manifest --file "$aar" -C "$work/aar" .
echo "Wrote $aar"
