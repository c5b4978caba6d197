#!/usr/bin/env python3
"""Measures the loss of a zone, on separate machines whose clocks agree.

Start a ledger with one node in each zone (`crates/ledger/cluster/cluster FOLDER up --hosts`, and `larkwire ledger init`).
Then, for each run:

    edge      on each edge's machine: runs an edge and its backend, and records how busy the edge is
    phones    on each other machine, at the same time: runs a fleet against --edges, given as ZONE=HOST:PORT,...
              About 10 s after its warm-up, cut one zone off or cut its power, for 25 s
    pack      on every machine afterwards: keeps the payments of each history in FOLDER/packed
    report    on one machine, with a copy of every packed folder in FOLDER: checks them, and prints the figures
"""

import argparse
import csv
import json
import os
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from math import inf
from pathlib import Path
from statistics import median
from typing import Any

WARM_UP_S = 20
# Requests count as caught by a failed edge if they were open at its failure, or began within this long.
CAUGHT_MS = 5_000
# Payments count as new if they began within this long. A shard of 0.1.0 takes no less to fail over.
OUTAGE_MS = 20_000
SLOW_MS = 1_500


@dataclass(frozen=True)
class Wait:
    due: int
    took: int
    is_payment: bool
    answered: bool
    first_edge: str
    last_edge: str

    @property
    def ended(self) -> int:
        return self.due + self.took


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=["edge", "phones", "pack", "report"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--larkwire", type=Path, default=Path(__file__).parents[2] / "target/release/larkwire")
    parser.add_argument("--tls", type=Path, help="a folder with cert.pem and key.pem, for the name localhost")
    parser.add_argument("--ledger", metavar="URLS")
    parser.add_argument("--edges", default="", metavar="ZONE=HOST:PORT,...")
    parser.add_argument("--zone", help="this edge's. Ledger nodes name theirs with `up --set larkwire.zone=ZONE`")
    parser.add_argument("--lost", metavar="ZONE", help="for `report`")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--phones", type=int, default=7500)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--rate-percent", type=int, default=12)
    parser.add_argument("--tile-percent", type=int, default=20)
    parser.add_argument("--payment-gap-ms", type=int, default=180_000)
    parser.add_argument("--seconds", type=int, default=35)
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    {"edge": edge, "phones": phones, "pack": pack, "report": report}[args.part](args)


def edge(args: argparse.Namespace) -> None:
    """Runs until the file `stop` appears in the folder."""
    backend = ["backend", "--listen=127.0.0.1:8080", "--threads=1", f"--history={args.folder}/backend.jsonl"]
    serve = ["edge", "--listen=0.0.0.0:4433", "--backend=http://127.0.0.1:8080", f"--workers={args.workers}"]
    serve += [f"--cert={args.tls}/cert.pem", f"--key={args.tls}/key.pem", f"--ledger={args.ledger}"]
    env = os.environ | ({"LARKWIRE_ZONE": args.zone} if args.zone else {})
    with (args.folder / "edge.log").open("w") as log:
        servers = [subprocess.Popen([args.larkwire, *command], env=env, stderr=log) for command in (backend, serve)]
    try:
        with (args.folder / "cpu.csv").open("w", buffering=1) as samples:
            while not (args.folder / "stop").exists():
                ticks = Path(f"/proc/{servers[1].pid}/stat").read_text().rpartition(")")[2].split()[11:13]
                seconds = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") / args.workers
                print(int(time.time() * 1000), seconds, sep=",", file=samples)
                time.sleep(0.5)
    finally:
        for server in servers:
            server.kill()


def phones(args: argparse.Namespace) -> None:
    flags = {
        "edge": args.edges,
        "ca": args.tls / "cert.pem",
        "server-name": "localhost",
        "link": "city",
        "phones": args.phones,
        "threads": args.threads,
        "sockets": 64 * args.threads,
        "seconds": args.seconds,
        "warm-up-seconds": WARM_UP_S,
        "rate-percent": args.rate_percent,
        "tile-percent": args.tile_percent,
        "payment-gap-ms": args.payment_gap_ms,
        "history": args.folder / "phones.jsonl",
        "waits": args.folder / "waits.csv",
    }
    command = [args.larkwire, "fleet", "--json", "--audit", "--client-keys"]
    with (args.folder / "fleet.json").open("w") as output:
        subprocess.run(command + [f"--{name}={value}" for name, value in flags.items()], stdout=output, check=False)


def pack(args: argparse.Namespace) -> None:
    """A fleet's whole history is checked where it is, against the rules that need no backend's."""
    packed = args.folder / "packed"
    packed.mkdir(exist_ok=True)
    for name in ("cpu.csv", "edge.log", "waits.csv", "fleet.json"):
        if (args.folder / name).exists():
            shutil.copy(args.folder / name, packed)
    for history in args.folder.glob("*.jsonl"):
        begin, *lines = history.read_text().splitlines(keepends=True)
        if history.name == "phones.jsonl":
            (packed / "findings.json").write_text(json.dumps(check(args, [history])))
            events = [json.loads(line).popitem()[1] for line in lines]
            keyed = {event["id"] for event in events if "key" in event or "drawn" in event}
            kept = [line for line, event in zip(lines, events, strict=True) if event["id"] in keyed]
        else:
            kept = [line for line in lines if '"key"' in line and line.endswith("\n")]
        (packed / history.name).write_text("".join([begin, *kept]))


def report(args: argparse.Namespace) -> None:
    waits = [wait for path in args.folder.glob("*/waits.csv") for wait in read_waits(path)]
    lost = {entry.partition("=")[2] for entry in args.edges.split(",") if entry.startswith(f"{args.lost}=")}
    failed_at = {edge: failure_time(waits, edge) for edge in lost}
    start = min(failed_at.values())
    rides = [wait for wait in waits if not wait.is_payment]
    caught = [
        wait for wait in rides if (at := failed_at.get(wait.first_edge)) and wait.ended > at > wait.due - CAUGHT_MS
    ]
    payments = [wait for wait in waits if wait.is_payment]
    paid = sorted(wait.ended for wait in payments if wait.answered and start < wait.ended < start + OUTAGE_MS)
    new = [wait for wait in payments if start <= wait.due < start + OUTAGE_MS]
    fleets = [json.loads(path.read_text()) for path in args.folder.glob("*/fleet.json")]
    findings = check(args, list(args.folder.glob("*/*.jsonl")))
    own = [json.loads(path.read_text()) for path in args.folder.glob("*/findings.json")]
    violations = [violation for each in (findings, *own) for violation in each["violations"]]
    # The lost zone's edges are the idlest third.
    busy = sorted(busy_share(path, start + CAUGHT_MS, start + OUTAGE_MS) for path in args.folder.glob("*/cpu.csv"))
    figures = {
        **{name: sum(fleet[name] for fleet in fleets) for name in ("requests", "failed", "wrong", "unfinished")},
        "failures": sum((Counter(fleet["failures"]) for fleet in fleets), Counter()),
        "failed_payments": sum(not wait.answered for wait in payments),
        "started_late": sum(fleet["counters"].get("requests_started_late", 0) for fleet in fleets),
        "survivors_busy": round(median(busy[len(lost) :]), 2),
        "failures_spread_ms": max(failed_at.values()) - start,
        "rides_before": percentiles([wait for wait in rides if wait.ended < start]),
        "rides_caught": percentiles(caught),
        "rides_after": percentiles([wait for wait in rides if CAUGHT_MS < wait.due - start < OUTAGE_MS]),
        "longest_gap_ms": max(after - before for before, after in pairwise([start, *paid, start + OUTAGE_MS])),
        "failover_ms": median(failover_time(path, start) for path in args.folder.glob("*/edge.log")),
        "new_payments": percentiles(new),
        "new_payments_at_survivors": percentiles([wait for wait in new if wait.first_edge not in lost]),
        "slow_payments": percentiles([wait for wait in payments if wait.took > SLOW_MS]),
        "payments": findings["payments"],
        "violations": len(violations),
        "first_violations": violations[:3],
    }
    print(json.dumps(figures))


def read_waits(path: Path) -> Iterator[Wait]:
    with path.open() as file:
        for due, took, kind, answered, first, last in csv.reader(file):
            yield Wait(int(due), int(took), kind == "payment", answered == "true", first, last)


def failure_time(waits: list[Wait], edge: str) -> int:
    """The start of the longest time in which the edge answered no ride that it had been sent."""
    own = (wait for wait in waits if wait.first_edge == wait.last_edge == edge and not wait.is_payment)
    ends = sorted(wait.ended for wait in own if wait.answered and wait.took < 250)
    return max(pairwise([*ends, max(wait.due for wait in waits)]), key=lambda pair: pair[1] - pair[0])[0]


def failover_time(log: Path, start: int) -> float:
    """How long after `start` an edge had its lost shard back."""
    lines = (line for line in log.read_text().splitlines() if line.endswith("the ledger is back"))
    times = (int(datetime.fromisoformat(line.split()[0]).timestamp() * 1000) - start for line in lines)
    return next((time for time in times if time > 0), inf)


def busy_share(path: Path, start: int, end: int) -> float:
    with path.open() as file:
        samples = [(int(at), float(seconds)) for at, seconds in csv.reader(file) if start <= int(at) <= end]
    return (samples[-1][1] - samples[0][1]) * 1000 / (samples[-1][0] - samples[0][0]) if samples[1:] else 0


def percentiles(waits: list[Wait]) -> dict[str, float]:
    """A failure counts as slower than any answer."""
    times = sorted(wait.took if wait.answered else inf for wait in waits) or [inf]
    return {"count": len(waits), "p50": times[len(times) // 2], "p99": times[len(times) * 99 // 100]}


def check(args: argparse.Namespace, histories: list[Path]) -> dict[str, Any]:
    return dict(
        json.loads(
            subprocess.run([args.larkwire, "check", "--json", *histories], stdout=subprocess.PIPE, check=False).stdout
        )
    )


if __name__ == "__main__":
    main()
