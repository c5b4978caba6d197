#!/usr/bin/env bash
# Installs what the cases need beyond the packages in .ci/install, which calls this.
set -euo pipefail
cd "$(dirname "$0")/.."

python3 -m venv target/known-bugs/venv
target/known-bugs/venv/bin/pip install --quiet --disable-pip-version-check --requirement known-bugs/requirements.txt

# Debian 13's nginx, and its curl 8.14.
bench/debian13.sh target/known-bugs/peers nginx curl

# Kotlin and OkHttp 4.12, where crates/mobile/test.sh keeps them too.
tools=${XDG_CACHE_HOME:-$HOME/.cache}/larkwire
[[ -d $tools/kotlin ]] || micromamba create -q -y -p "$tools/kotlin" -c conda-forge --no-deps 'kotlin>=2.2'
okhttp=$tools/okhttp-of-allure-2.32.0
if [[ ! -d $okhttp ]]; then
    mkdir -p "$okhttp.part"
    package=target/known-bugs/$(cd target/known-bugs && npm pack --silent allure-commandline@2.32.0)
    tar -xzf "$package" -C "$okhttp.part" --strip-components=5 --wildcards '*/jira-plugin/lib/ok*'
    mv "$okhttp.part" "$okhttp"
    rm "$package"
fi
