#!/usr/bin/env bash
# Runs the fault campaign on SQLite and on PostgreSQL under Patroni, side by side. It needs root, for small disks.
#
#     scripts/faults.sh small [SEED [PART...]]   every kind of fault once, as four campaigns of about 6 minutes
#     scripts/faults.sh full [SEED [PART...]]    over 500 faults and 100,000 payments, as eight of 15 to 25 minutes
#
# Their phones have a silence limit of 10 s. One more campaign repeats the faults of edges and links with none, as by default.
# The campaigns are its parts, numbered from 1. Each runs on cores of its own, and waits for them if too few are free.
# LARKWIRE names a binary to use in place of building one. Logs and histories are kept if a campaign fails, or KEEP is set.
set -euo pipefail
cd "$(dirname "$0")/.."
size=${1:?usage: scripts/faults.sh small|full [SEED [PART...]]}
first_seed=${2:-1}

case $size in
small)
    steps=at-claim,at-forward,at-execution,at-store,at-answer,race,operator,edge-deaf,edge-mute,edge-paused
    campaigns=(
        "sqlite --phones 20"
        "postgres --phones 10 --only ledger-growth,$steps,primary-killed,primary-paused,ledger-full"
        "postgres --phones 10 --only primary-cut-off,primary-old-disk,primary-old-disk-late,replica-empty-disk,ledger-clock"
        "postgres --phones 10 --only primary-empty-disk,primary-empty-disk-late,replica-old-disk,replica-old-disk-late,replica-empty-disk-late"
    )
    cores_each=4
    wal_flags=
    ;;
full)
    campaigns=()
    cores_each=8
    # A shard's disk has 400 MB. Over so many faults, the 4 GB of WAL that patroni.yml keeps would fill it.
    wal_flags="--set=wal_keep_size=50MB --set=min_wal_size=50MB --set=max_slot_wal_keep_size=100MB --set=max_wal_size=100MB"
    for _ in 1 2 3 4; do campaigns+=("sqlite --phones 100 --faults 85"); done
    for _ in 1 2 3 4; do campaigns+=("postgres --phones 100 --faults 45"); done
    ;;
*)
    echo "the size is small or full" >&2
    exit 2
    ;;
esac
campaigns=("${campaigns[@]/%/ --silence-limit 10}")
campaigns+=("sqlite --phones 20 --only edge-killed,edge-paused,edge-paused-long,edge-deaf,edge-mute,edge-cut-off,no-edge-left,rolling-restart,phone-outage")
parts=("${@:3}")
((${#parts[@]})) || mapfile -t parts < <(seq ${#campaigns[@]})
for part in "${parts[@]}"; do
    if [[ ! $part =~ ^[1-9]$ ]] || ((part > ${#campaigns[@]})); then
        echo "the parts are 1 to ${#campaigns[@]}" >&2
        exit 2
    fi
done

crates/ledger/cluster/install.sh
if [ -z "${LARKWIRE:-}" ]; then
    cargo build --locked --release --bin larkwire
    LARKWIRE=${CARGO_TARGET_DIR:-target}/release/larkwire
fi
faketime=$(dpkg -L libfaketime | grep 'libfaketimeMT\.so\.1$')
out=$(mktemp -d -t larkwire-faults.XXXXXX)
# PostgreSQL runs as its own user, and has to reach its folder.
chmod a+x "$out"

# On average, a small campaign on PostgreSQL keeps 2.4 cores busy and a full one 3.5.
# Short of CPU, requests miss their deadlines.
mapfile -t lanes < <(python3 -c '
import os, sys
cores = sorted(os.sched_getaffinity(0))
count = max(len(cores) // int(sys.argv[1]), 1)
for lane in range(count): print(*cores[lane::count], sep=",")' $cores_each)

name_of() {
    echo "${campaigns[$1 - 1]%% *}-$((first_seed + $1 - 1))"
}

# play PART CORES: becomes that campaign.
play() {
    local name store flags command cores
    name=$(name_of "$1")
    read -r store flags <<<"${campaigns[$1 - 1]}"
    if [ "$store" = sqlite ]; then
        # The small disk is mounted in a namespace of its own, so it goes away with the campaign.
        mkdir "$out/disk-$1"
        # shellcheck disable=SC2016
        command=(unshare --mount sh -c 'mount -t tmpfs -o size=400m ledger "$0" && exec "$@" --small-disk "$0"'
            "$out/disk-$1" "$LARKWIRE" faults)
    else
        # The ledger stays off a quarter of the cores. Copying disks, its hundred processes would starve the phones.
        IFS=, read -ra cores <<<"$2"
        cat >"$out/launcher-$1" <<END
#!/usr/bin/env bash
[ "\$2" != up ] || set -- "\$@" $wal_flags
exec taskset --cpu-list $(IFS=, && echo "${cores[*]:${#cores[@]} / 4}") $(printf %q "$PWD")/crates/ledger/cluster/cluster "\$@"
END
        chmod +x "$out/launcher-$1"
        command=("$LARKWIRE" faults --cluster "$out/launcher-$1")
    fi
    # shellcheck disable=SC2086
    exec taskset --cpu-list "$2" "${command[@]}" $flags --out "$out/$name" --seed $((first_seed + $1 - 1)) \
        --faketime "$faketime" >"$out/$name.txt" 2>"$out/$name.log"
}

pids=() finished=0 failed=0
trap 'kill "${pids[@]:finished}" 2>/dev/null || true' EXIT

# Waits for the oldest campaign that is running, and reports it.
finish_one() {
    local name verdict=passed
    name=$(name_of "${parts[finished]}")
    wait "${pids[finished]}" || verdict=FAILED
    finished=$((finished + 1))
    printf '\n== %s %s, %d s in\n' "$name" "$verdict" "$SECONDS"
    cat "$out/$name.txt"
    if [ $verdict = FAILED ]; then
        failed=$((failed + 1))
        tail -n 20 "$out/$name.log"
    fi
}

echo "Running parts ${parts[*]} in $out, up to ${#lanes[@]} at a time"
for index in "${!parts[@]}"; do
    ((index < ${#lanes[@]})) || finish_one
    play "${parts[index]}" "${lanes[index % ${#lanes[@]}]}" &
    pids+=($!)
done
while ((finished < ${#parts[@]})); do finish_one; done

shopt -s nullglob
python3 - "$out"/*/summary.json <<'END'
import json, sys
runs = [json.load(open(path)) for path in sys.argv[1:]]
print("\nIn all:", sum(len(run["faults"]) for run in runs), "faults,",
      sum(run["findings"]["payments"]["sent"] for run in runs), "payments,",
      sum(toll["doubts"] for run in runs for toll in run["findings"]["tolls"]), "left in doubt,",
      sum(len(run["findings"]["violations"]) for run in runs), "violations")
END
printf '\n%d passed, %d failed\n' $((${#parts[@]} - failed)) $failed
[ $failed = 0 ]
[ -n "${KEEP:-}" ] || rm -r "$out"
