#!/usr/bin/env bash
# Builds the Android library, and adds it to a Maven repository in a folder:  maven.sh OUT [ABI...]
#
# It needs Maven, and all that aar.sh needs.
set -euo pipefail
mkdir -p "${1:?usage: maven.sh OUT [ABI...]}"
out=$(cd "$1" && pwd) && shift
command -v mvn >/dev/null || { echo "mvn is missing: install Maven" >&2 && exit 2; }
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

"$here/aar.sh" "$work/larkwire.aar" "$@"
version=$(cargo pkgid --manifest-path "$here/../Cargo.toml" | sed 's/.*[@#]//')
# Classes need a standard library that is as new as their compiler's language version.
kotlin=$("$KOTLIN_HOME/bin/kotlinc" -version 2>&1 | sed -n 's/.*kotlinc-jvm \([0-9]*\.[0-9]*\).*/\1.0/p')
sed "s/@LARKWIRE@/$version/; s/@KOTLIN@/$kotlin/; /maven.sh/d" "$here/pom.xml" >"$work/larkwire.pom"
cd "$work"
mvn --batch-mode --quiet org.apache.maven.plugins:maven-deploy-plugin:3.0.0:deploy-file \
    -Dfile=larkwire.aar -DpomFile=larkwire.pom -Durl="file://$out"
echo "Wrote larkwire:larkwire-android:$version to $out"
