#!/usr/bin/env python3
"""Measures what the ledger adds to a payment, with many processes on a replicated, sharded ledger.

Payments start at random times, whether or not earlier ones have been answered. By default each process
does only an edge's ledger work. With --whole-edges, phones pay through real edges.

    crates/ledger/cluster/install.sh
    cargo build --release --bins --examples -p larkwire-cli -p larkwire-ledger

With no PART, everything runs on this machine, on a new cluster or on the one that --ledger names. Each run
prints its figures as a line of JSON, and the last lines sum them up.

For several machines, start the database on three with `crates/ledger/cluster/cluster FOLDER up --hosts`,
run `larkwire ledger init` on its URLs, and give them as --ledger to these parts:

    fill     before each run: tops the keys up to --keys, which expire at --rate, and takes a checkpoint
    watch    on the machine of each --shard's primary: runs its gatherer, and measures both
    pay      on each other machine, with its share of --edges and --rate

`watch` and `pay` take the same --at and --seconds.
"""

import argparse
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from database import Database
from payers import WARM_UP, LedgerOnly, WholeEdges
from programs import (
    ON_DISK,
    Process,
    address,
    confine,
    end_cleanly_when_terminated,
    output,
    sleep_until,
    spawn,
    temporary_folder,
    threads,
)

ROOT = Path(__file__).resolve().parents[2]
CLUSTER = ROOT / "crates/ledger/cluster/cluster"
# Keys expire whenever an edge runs, so this many seconds' worth are added for the time in which none pays.
HEAD_START = 120
# A run's WAL, with room to spare.
RUN_WAL_BYTES = 3 << 30
# Seconds in which the workload is written, and the edges find the gatherer.
LEAD_TIME = 20
SUMMED = ("settled", "expired", "commits", "wal_mb", "postgres_cpu_s", "gatherer_cpu_s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", nargs="?", choices=["fill", "watch", "pay"], metavar="PART")
    parser.add_argument("--ledger", metavar="URL", help="a running cluster")
    parser.add_argument("--shards", type=int, default=3, help="of a new cluster")
    parser.add_argument("--shard", type=int, default=0, help="the one to `watch`")
    parser.add_argument("--at", type=float, metavar="UNIX_TIME", help="when `watch` and `pay` start")
    parser.add_argument("--larkwire", type=Path, default=ROOT / "target/release/larkwire")
    parser.add_argument("--edges", type=int, default=400)
    parser.add_argument("--whole-edges", action="store_true")
    parser.add_argument("--rate", type=int, default=10_000, help="payments a second")
    parser.add_argument("--keys", type=int, default=10_000_000, help="keys stored throughout")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--database-cores", type=int, help="for all nodes and gatherers [default: a third]")
    parser.add_argument("--response-bytes", type=int, default=200)
    parser.add_argument("--gatherer", default="127.0.0.1:0", metavar="ADDR", help="where each listens, or `none`")
    parser.add_argument("--sqlite", action="store_true", help="use an empty SQLite file instead")
    parser.add_argument(
        "--set", action="append", default=["shared_buffers=2GB", "wal_keep_size=256MB"], metavar="NAME=VALUE"
    )
    args = parser.parse_args()
    if (args.part and not args.ledger) or (args.part in ("watch", "pay")) != bool(args.at):
        parser.error("a PART needs --ledger, and --at goes with `watch` and `pay`")
    end_cleanly_when_terminated()
    with ExitStack() as stack:
        if args.part:
            print(json.dumps(run_part(args, stack)))
            return
        if not args.ledger and not args.sqlite:
            args.ledger = start_cluster(args, stack)
            print(json.dumps(fill(args)), flush=True)
        runs = []
        for _ in range(args.runs):
            runs.append(run_on_sqlite(args) if args.sqlite else run_on_postgres(args))
            print(json.dumps(runs[-1]), flush=True)
    for number, run in enumerate(runs, 1):
        if rates := [shard["per_second"] for shard in run.get("shards", [])]:
            total = {name: round(sum(rate.get(name, 0) for rate in rates), 1) for name in SUMMED}
            machine = {name: rates[0][name] for name in ("machine_cpu_s", "stolen_cpu_s")}
            print(f"Run {number}, each second: {total | machine}")
    for number, run in enumerate(runs, 1):
        print(f"Run {number}: {summary(run)}")
    if any(run.get("failed") or run["unsettled"] for run in runs):
        raise SystemExit("some requests failed, were not replayed or were left unsettled")


def run_part(args: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    match args.part:
        case "fill":
            return fill(args)
        case "watch":
            shard = shards(args)[args.shard]
            return watch(args, shard, start_gatherer(args, stack, shard), args.at) | await_the_end(args, shard)
        case _:
            return start_payers(args, stack).pay(args.at)


def shards(args: argparse.Namespace) -> list[Database]:
    return [Database(url) for url in args.ledger.split()]


def run_on_sqlite(args: argparse.Namespace) -> dict[str, Any]:
    with ExitStack() as stack:
        args.ledger = str(temporary_folder(stack, ON_DISK) / "ledger.db")
        return start_payers(args, stack).pay(time.time() + LEAD_TIME) | count_unsettled(args)


def run_on_postgres(args: argparse.Namespace) -> dict[str, Any]:
    top_up(args)
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        gatherers = [start_gatherer(args, stack, shard) for shard in shards(args)]
        set_cores_aside(args, stack, [gatherer for gatherer in gatherers if gatherer])
        payers = start_payers(args, stack)
        start = time.time() + LEAD_TIME
        watched = [pool.submit(watch, args, *pair, start) for pair in zip(shards(args), gatherers, strict=True)]
        return payers.pay(start) | {"shards": [shard.result() for shard in watched]} | count_unsettled(args)


def set_cores_aside(args: argparse.Namespace, stack: ExitStack, gatherers: list[Process]) -> None:
    """Keeps the database and all that starts from now on off each other's cores, as in a deployment."""
    cores = sorted(os.sched_getaffinity(0))
    count = len(cores) // 3 if args.database_cores is None else args.database_cores
    rest, own = cores[: len(cores) - count], cores[len(cores) - count :]
    servers = [pid for shard in shards(args) for pid in shard.processes()]
    for pid in servers + [thread for gatherer in gatherers for thread in threads(gatherer.pid)]:
        confine(pid, own or cores)
    os.sched_setaffinity(0, rest)
    stack.callback(os.sched_setaffinity, 0, cores)


def summary(run: dict[str, Any]) -> str:
    def waits(name: str) -> str:
        return f"{run[name]['p50']} / {run[name]['p99']} ms"

    added = f"the ledger added {waits('added_ms')} at p50 / p99"
    if "payment_ms" not in run:
        return added
    return f"payments took {waits('payment_ms')} and requests with no key {waits('unkeyed_ms')}, so {added}"


def start_cluster(args: argparse.Namespace, stack: ExitStack) -> str:
    folder, settings = temporary_folder(stack, ON_DISK), [f"--set={setting}" for setting in args.set]
    url = output(CLUSTER, folder, "up", "--direct", f"--shards={args.shards}", f"--owner={os.getpid()}", *settings)
    stack.callback(output, CLUSTER, folder, "down")
    output(args.larkwire, "ledger", "init", "--ledger", url)
    return url


def fill(args: argparse.Namespace) -> dict[str, Any]:
    top_up(args)
    return {"bytes_per_key": shards(args)[0].bytes_per_key()}


def top_up(args: argparse.Namespace) -> None:
    with ExitStack() as stack:
        edge = WholeEdges(args, stack, 1)
        edge.pay_once()
        # A store that has just become a shard keeps keys longer, and would expire none until it had made that up.
        for shard in shards(args):
            shard.sql("UPDATE larkwire.ledger SET horizon = 0")
        while not all(shard.is_in_use() for shard in shards(args)):
            edge.pay_once()

    def fill_shard(shard: Database) -> None:
        keys, rate = args.keys // len(shards(args)), args.rate // len(shards(args))
        shard.top_up(keys + HEAD_START * rate, (HEAD_START + args.seconds) * rate, rate)
        shard.recycle_wal(RUN_WAL_BYTES // len(shards(args)))

    with ThreadPoolExecutor() as pool:
        list(pool.map(fill_shard, shards(args)))


def start_gatherer(args: argparse.Namespace, stack: ExitStack, shard: Database) -> Process | None:
    if args.gatherer == "none":
        return None
    gatherer = spawn(stack, args.larkwire, "ledger", "gather", "--ledger", shard.url, "--listen", args.gatherer)
    address(gatherer)
    return gatherer


def start_payers(args: argparse.Namespace, stack: ExitStack) -> LedgerOnly | WholeEdges:
    return WholeEdges(args, stack, args.edges) if args.whole_edges else LedgerOnly(args, stack)


def watch(args: argparse.Namespace, shard: Database, gatherer: Process | None, start: float) -> dict[str, Any]:
    sleep_until(start + WARM_UP)
    return shard.watch(args.seconds, gatherer)


def await_the_end(args: argparse.Namespace, shard: Database) -> dict[str, Any]:
    """Keeps the gatherer up until the edges on the other machines have checked their replays and exited."""
    total = "SELECT sum(sequence) FROM larkwire.runs"
    before = None
    while before != (before := shard.number(total)):
        time.sleep(2)
    return count_unsettled(args)


def count_unsettled(args: argparse.Namespace) -> dict[str, Any]:
    claims = output(args.larkwire, "ledger", "list", "--all", "--json", "--ledger", args.ledger)
    result = {"unsettled": len(claims.splitlines())}
    if not args.sqlite:
        result["keys_at_end"] = sum(shard.count_keys() for shard in shards(args))
    return result


if __name__ == "__main__":
    main()
