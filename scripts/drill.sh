#!/usr/bin/env bash
# Runs a whole fleet on this machine through a release and the loss of an edge, a city, a zone and a region.
#
#     scripts/drill.sh small [FLAG...]    9 edges in 3 cities, for 4 cores. Only promises decide its exit code
#     scripts/drill.sh middle [FLAG...]   72 edges in 12 cities, for 8 cores
#     scripts/drill.sh full [FLAG...]     400 edges in 40 cities, for 32 cores
#
# Flags go to `larkwire drill`, and override the size's. LARKWIRE names a binary to use in place of building one.
# Logs, histories and the ledger go to $TMPDIR, and are kept if the drill fails or KEEP is set.
set -euo pipefail
cd "$(dirname "$0")/.."

case ${1:-} in
small)
    flags="--shards 1 --cities 3 --edges-per-city 3 --phones 300 --tiles-kept-percent 10 --tile-percent 10 --promises-only
        --between-regions-ms 30 --warm-up-seconds 8 --act-seconds 6 --release-seconds 3 --rest-seconds 1"
    ;;
middle) flags="--shards 1 --cities 12 --edges-per-city 6 --busy-percent 75 --phones-per-process 500 --rate-percent 50 --tiles-kept-percent 5 --tile-percent 10 --release-seconds 30" ;;
full)
    flags="--shards 1 --busy-percent 75 --rate-percent 50 --tiles-kept-percent 5 --tile-percent 10 --release-seconds 80"
    # The zone comes last, since a drill ends at a loss that the fleet does not recover from.
    [[ $* = *--acts* ]] || flags+=" --acts release,lose-edge,lose-city,isolate-region,lose-region-ledger,lose-zone"
    ;;
*)
    echo "usage: scripts/drill.sh small|middle|full [FLAG...]" >&2
    exit 2
    ;;
esac

crates/ledger/cluster/install.sh
if [ -z "${LARKWIRE:-}" ]; then
    cargo build --locked --release --bin larkwire
    LARKWIRE=${CARGO_TARGET_DIR:-target}/release/larkwire
fi
out=$(mktemp -d -t larkwire-drill.XXXXXX)
# PostgreSQL runs as its own user, and has to reach its folder.
chmod a+x "$out"
echo "Logs and histories go to $out/run"

# The ledger gets 5 cores in 16 to itself. Linux favours its many sessions, so a release's logins would starve the phones.
read -r ledger_cores other_cores < <(python3 -c '
import os
cores = sorted(os.sched_getaffinity(0))
split = -(-len(cores) * 5 // 16)
print(*(",".join(map(str, part)) for part in ([cores[:split], cores[split:]] if len(cores) >= 8 else [cores, cores])))')
printf '#!/usr/bin/env bash\nexec taskset --cpu-list %s %q "$@"\n' "$ledger_cores" "$PWD/crates/ledger/cluster/cluster" >"$out/launcher"
chmod +x "$out/launcher"

# shellcheck disable=SC2086
taskset --cpu-list "$other_cores" "$LARKWIRE" drill --out "$out/run" --cluster "$out/launcher" $flags "${@:2}"
if [[ $1 = small && $* != *--acts* ]]; then
    printf '\nFaults that are put into those histories\n'
    "$LARKWIRE" check --seeded "$out"/run/*.jsonl
fi
[ -n "${KEEP:-}" ] || rm -r "$out"
