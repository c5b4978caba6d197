#!/usr/bin/env python3
"""Measures what a take-over costs the phones of a single edge, against a quiet run of the same workload.

Usage: bench/take_over.py LARKWIRE [--phones-program LARKWIRE] [--phones N] [--seed N]
"""

import argparse
import random
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from faults import Stage, Wait, free_address, line

SECONDS = 24
TAKE_OVER_AT = 9
WINDOW = 10


def workload(phones: int, seed: int) -> Iterator[dict[str, Any]]:
    """A small request a second, half of them writes, and 20 tiles every 10 s, of which a few are far the busiest."""
    draw = random.Random(seed)
    for phone in range(phones):
        for _ in range(SECONDS):
            yield line(phone, draw.randrange(SECONDS * 1000), draw.choice(("GET", "PUT")), "ride")
        for at_ms in range(draw.randrange(10_000), SECONDS * 1000, 10_000):
            first = int(draw.paretovariate(0.7)) * 20
            for tile in range(first, first + 20):
                yield line(phone, at_ms, "GET", "tile") | {"path": f"/tiles/{tile}"}


def p99(waits: list[Wait], start: float, seconds: float) -> float:
    ordered = sorted(wait.ended - wait.due for wait in waits if start <= wait.due < start + seconds)
    return 1000 * ordered[len(ordered) * 99 // 100]


def run(stage: Stage, args: argparse.Namespace, takes_over: bool) -> str:
    stage.load(workload(args.phones, args.seed))
    address = free_address()
    backend, _ = stage.backend()
    files = "--cert cert.pem --key key.pem --ledger ledger.db"
    command = f"edge --listen {address} --backend http://{backend} {files} --workers 2 --cache /tiles --take-over"
    old = stage.start("old", command)
    time.sleep(2)
    stage.larkwire = args.phones_program or args.larkwire
    fleet = stage.fleet([address], f"--seed {args.seed}")
    stage.larkwire = args.larkwire
    stage.sleep_until(TAKE_OVER_AT)
    began = time.time()
    ending = ""
    if takes_over:
        stage.start("new", command)
        ending = f"; the old edge exited with {old.wait()} after {time.time() - began:.1f} s"
    failures, waits = stage.results(fleet)
    return (
        f"{failures}; small p99 {p99(waits, stage.epoch, SECONDS):.0f} ms, "
        f"and {p99(waits, began, WINDOW):.0f} ms in the {WINDOW} s from then{ending}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkwire", type=lambda path: Path(path).resolve())
    parser.add_argument("--phones-program", type=lambda path: Path(path).resolve())
    parser.add_argument("--phones", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    for name, takes_over in (("quiet", False), ("take-over", True)):
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            print(f"{name}: {run(Stage(args.larkwire, Path(folder), stack), args, takes_over)}", flush=True)


if __name__ == "__main__":
    main()
