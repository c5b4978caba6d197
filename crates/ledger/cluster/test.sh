#!/bin/sh
# Installs PostgreSQL, Patroni and etcd, and runs the ledger's tests that need them. Arguments go to
# cargo-nextest. The tests of full disks mount a tmpfs, so this needs root.
set -eu
here=$(dirname "$0")
"$here/install.sh"

LARKWIRE_TEST_SMALL_DISK=$(mktemp -d)
export LARKWIRE_TEST_SMALL_DISK
mount -t tmpfs -o size=8m tmpfs "$LARKWIRE_TEST_SMALL_DISK"
trap 'umount "$LARKWIRE_TEST_SMALL_DISK"; rmdir "$LARKWIRE_TEST_SMALL_DISK"' EXIT

# The failover tests mostly wait, so several run at once even on a small machine.
export NEXTEST_TEST_THREADS="${NEXTEST_TEST_THREADS:-10}"
cd "$here/.."
cargo nextest run --profile services --run-ignored only "$@"
