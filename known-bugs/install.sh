#!/usr/bin/env bash
# Installs what the cases need beyond the packages in .ci/install, which calls this.
set -euo pipefail
cd "$(dirname "$0")/.."

python3 -m venv target/known-bugs/venv
target/known-bugs/venv/bin/pip install --quiet --disable-pip-version-check --requirement known-bugs/requirements.txt

# Debian 13's nginx, and its curl 8.14.
bench/debian13.sh target/known-bugs/peers nginx curl

# Kotlin and OkHttp.
crates/mobile/test.sh install
