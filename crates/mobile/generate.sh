#!/usr/bin/env bash
# Builds the library for this machine and writes OUT/python, OUT/kotlin and OUT/swift: generate.sh OUT [PROFILE]
set -euo pipefail
mkdir -p "${1:?usage: generate.sh OUT [PROFILE]}"
out=$(cd "$1" && pwd)
profile=${2:-release}
cd "$(dirname "$0")"
target=${CARGO_TARGET_DIR:-$PWD/../../target}

# The generator is built apart, so that its features stay out of the library.
cargo build -p larkwire-mobile --features bindgen --bin larkwire-bindgen
cargo build -p larkwire-mobile --lib --profile "$profile"
library=$target/${profile/#dev/debug}/liblarkwire_mobile.so
[[ $OSTYPE == darwin* ]] && library=${library%.so}.dylib

for language in python kotlin swift; do
    "$target/debug/larkwire-bindgen" generate --library "$library" --language $language --no-format \
        --out-dir "$out/$language" >/dev/null
    cp "$library" "$out/$language/"
done
# Java has no default arguments, so without this a new field of one of these would break its callers.
perl -pi -e 's/^data class (Config|Request|Header) \(/data class $1 \@JvmOverloads constructor(/' "$out/kotlin/larkwire/larkwire.kt"
# UniFFI frees a result only when it is read, and a cancelled coroutine reads none. One could hold a lock or a whole body.
perl -0pi -e 's/^    \} finally \{\n        freeFunc\(rustFuture\)/    } catch (cancelled: kotlinx.coroutines.CancellationException) {
        runCatching { Disposable.destroy(liftFunc(uniffiRustCallWithError(errorHandler) { completeFunc(rustFuture, it) })) }
        throw cancelled
$&/m or die "UniFFI has changed how Kotlin awaits a call"' "$out/kotlin/larkwire/larkwire.kt"
cp -R kotlin swift "$out/"
for extras in python/*.py; do echo && cat "$extras"; done >>"$out/python/larkwire.py"
