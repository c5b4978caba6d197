#!/usr/bin/env python3
"""Measures how many payments a second one replicated shard takes, and how long they stop when its primary is killed.

    crates/ledger/cluster/install.sh
    cargo build --release --bins --examples -p larkwire-cli -p larkwire-ledger

Each payer does only an edge's ledger work, and checks every replay afterwards. All runs on this machine.
"""

import argparse
import json
import os
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from itertools import pairwise
from pathlib import Path

from programs import ON_DISK, end_cleanly_when_terminated, output, read_line, spawn, temporary_folder

RESPONSE_BYTES = 200
# Payments a second, for the waits and the failover.
STEADY_RATE = 1000
STEADY_SECONDS = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_arguments(parser)
    parser.add_argument("--burst", type=int, default=200_000, help="payments that all start within a second")
    args = parser.parse_args()
    end_cleanly_when_terminated()
    with ExitStack() as stack:
        cluster, load, url = start_shard(args, stack)
        run = partial(pay, load, url, args.edges)

        waits = sorted(end - due for due, end in run(STEADY_RATE, STEADY_SECONDS))
        burst = [end for _, end in run(args.burst, 1)]
        cluster("healthy", "--wait=30")
        kill = partial(cluster, "kill", cluster("primary"))
        ends = sorted(end for _, end in run(STEADY_RATE, STEADY_SECONDS, kill))
    p50, p99 = (1000 * waits[len(waits) * share // 100] for share in (50, 99))
    print(f"At {STEADY_RATE} a second, the ledger added {p50:.1f} / {p99:.1f} ms at p50 / p99")
    print(f"A burst ran at {len(burst) / max(burst):.0f} payments a second")
    print(f"The failover stopped payments for {max(later - end for end, later in pairwise(ends)):.1f} s")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--checkout", type=Path, default=Path(__file__).resolve().parents[2], help="the one to measure")
    parser.add_argument("--profile", default="release", help="the folder in its target/")
    parser.add_argument("--edges", type=int, default=8)


def start_shard(args: argparse.Namespace, stack: ExitStack) -> tuple[Callable[..., str], Path, str]:
    """A new ledger's `cluster` command, the program that pays, and the ledger's URL."""
    programs = args.checkout / "target" / args.profile
    cluster = partial(output, args.checkout / "crates/ledger/cluster/cluster", temporary_folder(stack, ON_DISK))
    url = cluster("up", "--direct", "--shards=1", f"--owner={os.getpid()}", "--set=shared_buffers=1GB")
    stack.callback(cluster, "down")
    # Up to 0.3.0, a ledger created itself.
    if " init " in output(programs / "larkwire", "ledger", "--help"):
        output(programs / "larkwire", "ledger", "init", "--ledger", url)
    return cluster, programs / "examples/load", url


def pay(
    load: Path, url: str, edges: int, rate: int, seconds: int, halfway: Callable[[], object] = lambda: None
) -> list[tuple[float, float]]:
    """When each payment was due and when it was confirmed, in seconds from the start."""
    with ExitStack() as stack:
        payers = [spawn(stack, load, url, *map(str, (rate / edges, seconds, RESPONSE_BYTES))) for _ in range(edges)]
        if any(read_line(payer) != "ready\n" for payer in payers):
            raise SystemExit("a payer did not start")
        for payer in payers:
            print(file=payer.stdin, flush=True)
        time.sleep(seconds / 2)
        halfway()
        reports = [read_line(payer) for payer in payers]
        for payer in payers:
            payer.communicate("\n")
        if any(payer.returncode for payer in payers):
            raise SystemExit("a payment failed, or its replay was wrong")
    return [(due / 1e6, (due + took) / 1e6) for report in reports for due, took in json.loads(report)]


if __name__ == "__main__":
    main()
