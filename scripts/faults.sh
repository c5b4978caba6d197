#!/usr/bin/env bash
# Runs the fault campaign on SQLite and on PostgreSQL under Patroni, side by side. It needs root, for small disks.
#
#     scripts/faults.sh small [SEED]   every kind of fault once, in about 6 minutes
#     scripts/faults.sh full [SEED]    over 500 faults and 100,000 payments, as eight campaigns of 10 minutes and 2 cores each
#
# LARKWIRE names a binary to use in place of building one. Logs and histories are kept if a campaign fails, or KEEP is set.
set -euo pipefail
cd "$(dirname "$0")/.."
size=${1:?usage: scripts/faults.sh small|full [SEED]}
seed=${2:-1}

crates/ledger/cluster/install.sh
if [ -z "${LARKWIRE:-}" ]; then
    cargo build --locked --release --bin larkwire
    LARKWIRE=${CARGO_TARGET_DIR:-target}/release/larkwire
fi
faketime=$(dpkg -L libfaketime | grep 'libfaketimeMT\.so\.1$')
out=$(mktemp -d -t larkwire-faults.XXXXXX)
# PostgreSQL runs as its own user, and has to reach its folder.
chmod a+x "$out"

names=() pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true' EXIT

# start NAME COMMAND...: runs one campaign in the background, with the next seed.
start() {
    local name=$1-$seed
    shift
    "$@" --out "$out/$name" --seed "$seed" --faketime "$faketime" >"$out/$name.txt" 2>"$out/$name.log" &
    names+=("$name") pids+=($!) seed=$((seed + 1))
}

# The small disk is mounted in a namespace of its own, so it goes away with the campaign.
on_sqlite() {
    mkdir "$out/disk-$seed"
    # shellcheck disable=SC2016
    start sqlite unshare --mount sh -c 'mount -t tmpfs -o size=400m ledger "$0" && exec "$@" --small-disk "$0"' \
        "$out/disk-$seed" "$LARKWIRE" faults "$@"
}

on_postgres() {
    start postgres "$LARKWIRE" faults --cluster crates/ledger/cluster/cluster "$@"
}

case $size in
small)
    steps=at-claim,at-forward,at-execution,at-store,at-answer,race,operator,edge-deaf,edge-mute,edge-paused
    on_sqlite --phones 20
    on_postgres --phones 10 --only "ledger-growth,$steps,primary-killed,primary-paused,ledger-full"
    on_postgres --phones 10 --only primary-cut-off,primary-old-disk,primary-old-disk-late,replica-empty-disk,ledger-clock
    on_postgres --phones 10 --only primary-empty-disk,primary-empty-disk-late,replica-old-disk,replica-old-disk-late,replica-empty-disk-late
    ;;
full)
    for _ in 1 2 3 4; do on_sqlite --phones 100 --faults 85; done
    for _ in 1 2 3 4; do on_postgres --phones 100 --faults 45; done
    ;;
*)
    echo "the size is small or full" >&2
    exit 2
    ;;
esac

echo "Running ${names[*]} in $out"
failed=0
for index in "${!pids[@]}"; do
    name=${names[index]} verdict=passed
    wait "${pids[index]}" || verdict=FAILED
    printf '\n== %s %s, %d s in\n' "$name" "$verdict" "$SECONDS"
    cat "$out/$name.txt"
    if [ $verdict = FAILED ]; then
        failed=$((failed + 1))
        tail -n 20 "$out/$name.log"
    fi
done
pids=()
python3 - "$out"/*/summary.json <<'END'
import json, sys
runs = [json.load(open(path)) for path in sys.argv[1:]]
print("\nIn all:", sum(len(run["faults"]) for run in runs), "faults,",
      sum(run["findings"]["payments"]["sent"] for run in runs), "payments,",
      sum(sum(run["in_doubt"].values()) for run in runs), "left in doubt,",
      sum(len(run["findings"]["violations"]) + len(run["problems"]) for run in runs), "violations")
END
printf '\n%d passed, %d failed\n' $((${#names[@]} - failed)) $failed
[ $failed = 0 ]
[ -n "${KEEP:-}" ] || rm -r "$out"
