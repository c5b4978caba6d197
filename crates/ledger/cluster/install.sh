#!/bin/sh
# Installs what `cluster` and the PostgreSQL tests need: PostgreSQL and etcd from Debian, and Patroni 4 from PyPI.
set -eu
requirements=$(dirname "$0")/../../../deploy/patroni/requirements.txt
patroni=${LARKWIRE_PATRONI:-/opt/larkwire-patroni}
sudo=$([ "$(id -u)" = 0 ] || echo sudo)

packages="postgresql etcd-server libfaketime python3-venv sqlite3"
# shellcheck disable=SC2086
if [ "$(dpkg-query -W -f '${db:Status-Status}\n' $packages 2>/dev/null | grep -cx installed)" != 5 ]; then
    $sudo apt-get -o DPkg::Lock::Timeout=300 update -qq
    # shellcheck disable=SC2086
    $sudo env DEBIAN_FRONTEND=noninteractive \
        apt-get -o DPkg::Lock::Timeout=300 install -qy --no-install-recommends $packages
fi

if ! cmp -s "$requirements" "$patroni/requirements.txt"; then
    # The system's Python, since the user postgres has to be able to run it.
    $sudo /usr/bin/python3 -m venv "$patroni"
    $sudo "$patroni/bin/pip" install --quiet --disable-pip-version-check --requirement "$requirements"
    $sudo cp "$requirements" "$patroni/requirements.txt"
fi
