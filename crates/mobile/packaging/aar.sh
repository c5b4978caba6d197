#!/usr/bin/env bash
# Builds the Android library:  aar.sh OUT.aar [ABI...]
#
# It needs the NDK in $ANDROID_NDK_HOME, Rust's target for each ABI, cmake, libclang, a JDK,
# Kotlin 2.2 or later in $KOTLIN_HOME, and the jars of JNA, OkHttp and Okio in $CLASSPATH.
# Those are only compiled against: the app brings its own.
#
# With SAVED_TICKETS=no it leaves out BoringSSL, and the library refuses a `ticketFolder`.
# The ABI `host` needs no NDK. It is this machine's own library, so that a JVM here can test the AAR.
set -euo pipefail
aar=${1:?usage: aar.sh OUT.aar [ABI...]} && shift
[[ $aar == /* ]] || aar=$PWD/$aar
(($#)) || set -- arm64-v8a armeabi-v7a x86_64
: "${CLASSPATH:?set it to the jars of JNA, OkHttp and Okio}" "${KOTLIN_HOME:?set it to the folder of the Kotlin compiler}"
here=$(cd "$(dirname "$0")" && pwd)
target=${CARGO_TARGET_DIR:-$here/../../../target}
api=24
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# BoringSSL's C++ runtime is linked in, as an app may have none.
flags=(-- -C link-arg=-lc++abi)
[[ ${SAVED_TICKETS:-} != no ]] || flags=(--no-default-features --)

"$here/../generate.sh" "$work" dev
for abi; do
    mkdir -p "$work/aar/jni/$abi"
    case $abi in
    host) cp "$work"/kotlin/liblarkwire_mobile.* "$work/aar/jni/host" && continue ;;
    arm64-v8a) triple=aarch64-linux-android ;;
    armeabi-v7a) triple=armv7-linux-androideabi ;;
    x86_64) triple=x86_64-linux-android ;;
    x86) triple=i686-linux-android ;;
    *) echo "unknown ABI $abi: use arm64-v8a, armeabi-v7a, x86_64 or x86" >&2 && exit 2 ;;
    esac
    ndk=$(echo "${ANDROID_NDK_HOME:?set it to the folder of the NDK}"/toolchains/llvm/prebuilt/*/bin)
    clang=$ndk/${triple/armv7/armv7a}$api-clang
    # Android 15 and later may have pages of 16 KiB.
    BORING_BSSL_RUST_CPPLIB=c++_static \
        TARGET_CC=$clang TARGET_CXX=$clang++ TARGET_AR=$ndk/llvm-ar cargo rustc --manifest-path "$here/../Cargo.toml" --locked --lib \
        --profile phone --target $triple "${flags[@]}" -C linker="$clang" -C link-arg=-Wl,-z,max-page-size=16384
    "$ndk/llvm-strip" -o "$work/aar/jni/$abi/liblarkwire_mobile.so" "$target/$triple/phone/liblarkwire_mobile.so"
done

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
