#!/usr/bin/env bash
# What can be checked for phones on Debian with no NDK and no Xcode. .ci/release installs the compilers and qemu.
#
#     check-phones.sh build    # compiles the bindings for Android and iOS, and the client's tests for arm64 Linux
#     check-phones.sh test     # runs those tests under qemu, which needs cores that are otherwise idle
set -euo pipefail
step=${1:?usage: check-phones.sh build|test}
cd "$(dirname "$0")/../../.."
export CARGO_TARGET_DIR=$PWD/target/phones

# The standard library is built from source, which conda-forge has for every target at once.
version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
rust=$CARGO_TARGET_DIR/rust-$version
[[ -d $rust ]] || micromamba create -q -y -p "$rust" -c conda-forge "rust=$version" "rust-src=$version"
export PATH=$rust/bin:$PATH RUSTC_BOOTSTRAP=1 CARGO_UNSTABLE_BUILD_STD=std
export CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0 HOST_CC=gcc CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_LINKER=gcc

# The tests keep the optimisation of the dev profile, without which an emulated client misses their deadlines.
arm=(env TARGET_CC=aarch64-linux-gnu-gcc CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
    "CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER=qemu-aarch64 -L /usr/aarch64-linux-gnu"
    cargo test --quiet --locked --target aarch64-unknown-linux-gnu --package larkwire)
if [[ $step == test ]]; then
    # These two models do no I/O, and would take the emulator five minutes.
    "${arm[@]}" --package larkwire-runtime --lib -- --skip navigator::tests::fleet:: --skip in_every_order_of_events
    # qemu-user has no socket filters for the server, and cannot start the second program that two tests need.
    # The threads of one emulated process hold each other up, so each of these gets a process of its own.
    "${arm[@]}" --test client -- --list --skip server:: --skip proxy:: --skip suspension:: | sed -n 's/: test$//p' |
        xargs --max-args=1 --max-procs=6 "${arm[@]}" --test client -- --exact
    exit
fi
"${arm[@]}" --package larkwire-runtime --lib --no-run
"${arm[@]}" --test client --no-run

# Optimising would double the time that the rest takes.
unoptimised=(--quiet --locked --config profile.dev.opt-level=0 --config 'profile.dev.package."*".opt-level=0')

# Static libraries, as linking needs the platforms' own. ring then needs only this one of their headers. BoringSSL needs
# their C++ libraries, so `saved-tickets` is left out.
export SDKROOT=$CARGO_TARGET_DIR/iPhoneOS.sdk
mkdir -p "$SDKROOT"
echo "#define TARGET_OS_IPHONE 1" >"$SDKROOT/TargetConditionals.h"
for triple in aarch64-linux-android aarch64-apple-ios; do
    TARGET_CC=clang TARGET_AR=llvm-ar TARGET_CFLAGS="-nostdlibinc -DRING_CORE_NOSTDLIBINC=1 -I$SDKROOT" \
        cargo rustc "${unoptimised[@]}" --target $triple --package larkwire-mobile --lib --crate-type staticlib \
        --no-default-features
    echo "Compiled for $triple"
done
