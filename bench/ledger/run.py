#!/usr/bin/env python3
"""Measures what the ledger adds to a payment, with many processes on one replicated PostgreSQL.

Payments start at random times, whether or not earlier ones have been answered. By default each process
does only an edge's ledger work. With --whole-edges, phones pay through real edges.

    crates/ledger/cluster/install.sh
    cargo build --release --bins --examples -p larkwire-cli -p larkwire-ledger

With no PART, everything runs on this machine. For several machines, start the database on three with
`crates/ledger/cluster/cluster FOLDER up --hosts`, and give its URL as --ledger to these parts:

    fill     once, to store --keys keys that expire at --rate
    recycle  before each later run: a checkpoint, which also frees WAL files for reuse
    watch    on the primary's machine: runs the gatherer, and measures both
    pay      on each other machine, with its share of --edges and --rate

`watch` and `pay` take the same --at and --seconds.
"""

import argparse
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from database import Database
from payers import WARM_UP, LedgerOnly, WholeEdges
from programs import Process, address, output, sleep_until, spawn

ROOT = Path(__file__).resolve().parents[2]
CLUSTER = ROOT / "crates/ledger/cluster/cluster"
# Preloaded keys start to expire as soon as the first edge runs, so this many seconds' worth are added.
HEAD_START = 30
# Seconds in which the workload is written, and the edges find the gatherer.
LEAD_TIME = 20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", nargs="?", choices=["fill", "recycle", "watch", "pay"], metavar="PART")
    parser.add_argument("--ledger", metavar="URL", help="the cluster that a PART uses")
    parser.add_argument("--at", type=float, metavar="UNIX_TIME", help="when `watch` and `pay` start")
    parser.add_argument("--larkwire", type=Path, default=ROOT / "target/release/larkwire")
    parser.add_argument("--edges", type=int, default=400)
    parser.add_argument("--whole-edges", action="store_true")
    parser.add_argument("--rate", type=int, default=10_000, help="payments a second")
    parser.add_argument("--keys", type=int, default=10_000_000, help="keys stored throughout")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--response-bytes", type=int, default=200)
    parser.add_argument("--gatherer", default="127.0.0.1:0", metavar="ADDR", help="where it listens, or `none`")
    parser.add_argument("--sqlite", action="store_true", help="use an empty SQLite file instead")
    parser.add_argument("--set", action="append", default=["shared_buffers=8GB"], metavar="NAME=VALUE")
    args = parser.parse_args()
    if bool(args.part) != bool(args.ledger) or (args.part in ("watch", "pay")) != bool(args.at):
        parser.error("--ledger goes with a PART, and --at with `watch` and `pay`")
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        print(json.dumps(run(args, stack, folder)))


def run(args: argparse.Namespace, stack: ExitStack, folder: Path) -> dict[str, Any]:
    match args.part:
        case "fill":
            return fill(args, folder)
        case "recycle":
            Database(args.ledger).recycle_wal()
            return {}
        case "watch":
            return watch(args, start_gatherer(args, stack), args.at) | await_the_end(args)
        case "pay":
            return start_payers(args, stack, folder).pay(args.at)
    if args.sqlite:
        args.ledger = str(folder / "ledger.db")
        return start_payers(args, stack, folder).pay(time.time() + LEAD_TIME) | count_unsettled(args)

    settings = [f"--set={setting}" for setting in args.set]
    args.ledger = output(CLUSTER, folder, "up", "--direct", f"--owner={os.getpid()}", *settings)
    stack.callback(output, CLUSTER, folder, "down")
    result, gatherer, payers = fill(args, folder), start_gatherer(args, stack), start_payers(args, stack, folder)
    start = time.time() + LEAD_TIME
    with ThreadPoolExecutor() as pool:
        watched = pool.submit(watch, args, gatherer, start)
        return result | payers.pay(start) | watched.result() | count_unsettled(args)


def fill(args: argparse.Namespace, folder: Path) -> dict[str, Any]:
    (folder / "sample").mkdir()
    with ExitStack() as stack:
        WholeEdges(args, stack, folder / "sample", 1).pay_once()
    return {"bytes_per_key": Database(args.ledger).preload(args.keys + HEAD_START * args.rate, args.rate)}


def start_gatherer(args: argparse.Namespace, stack: ExitStack) -> Process | None:
    if args.gatherer == "none":
        return None
    gatherer = spawn(stack, args.larkwire, "ledger", "gather", "--ledger", args.ledger, "--listen", args.gatherer)
    address(gatherer)
    return gatherer


def start_payers(args: argparse.Namespace, stack: ExitStack, folder: Path) -> LedgerOnly | WholeEdges:
    return WholeEdges(args, stack, folder, args.edges) if args.whole_edges else LedgerOnly(args, stack)


def watch(args: argparse.Namespace, gatherer: Process | None, start: float) -> dict[str, Any]:
    sleep_until(start + WARM_UP)
    return Database(args.ledger).watch(args.seconds, gatherer)


def await_the_end(args: argparse.Namespace) -> dict[str, Any]:
    """Keeps the gatherer up until the edges on the other machines have checked their replays and exited."""
    database, total = Database(args.ledger), "SELECT sum(sequence) FROM larkwire.sessions"
    before = None
    while before != (before := database.number(total)):
        time.sleep(2)
    return count_unsettled(args)


def count_unsettled(args: argparse.Namespace) -> dict[str, Any]:
    claims = output(args.larkwire, "ledger", "list", "--all", "--json", "--ledger", args.ledger)
    result = {"unsettled": len(claims.splitlines())}
    if not args.sqlite:
        result["keys_at_end"] = Database(args.ledger).number("SELECT count(*) FROM larkwire.settled")
    return result


if __name__ == "__main__":
    main()
