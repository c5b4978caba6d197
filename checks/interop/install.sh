#!/usr/bin/env bash
# Installs the peers that are not built from source, into target/interop. With all in place it needs no network.
set -euo pipefail

cd "$(dirname "$0")/../.."
peers=$PWD/target/interop
mkdir -p "$peers"

bench/debian13.sh "$peers/ngtcp2" ngtcp2-client ngtcp2-server
bench/debian13.sh "$peers/nginx" nginx
# This curl's QUIC is ngtcp2. That of Debian 13 itself can hang with any server: see README.md.
SUITE=trixie-backports bench/debian13.sh "$peers/curl" curl
[[ -x $peers/venv/bin/pip ]] || python3 -m venv "$peers/venv"
"$peers/venv/bin/pip" install --quiet --disable-pip-version-check --requirement checks/interop/requirements.txt
if ! command -v chromium >/dev/null; then
    apt=(apt-get -qq -o DPkg::Lock::Timeout=300)
    ((EUID == 0)) || apt=(sudo "${apt[@]}")
    "${apt[@]}" update
    "${apt[@]}" install --yes --no-install-recommends chromium
fi
