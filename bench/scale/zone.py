#!/usr/bin/env python3
"""Loses a zone at peak: a drill with real tiles, settling and drivers who wait for offers, on this machine.

Two cities have three edges each, of one worker. One edge goes, with a backend and the ledger's node that leads a shard.
Choose --phones so that the edges' cores, in the drill's last table, are at the share that you want. It needs
crates/ledger/cluster/install.sh, and OFFERS from `cargo build --release -p larkwire-lab --example offers`.
Flags that it does not know go to `larkwire drill`.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from rig import SERVER_NAME, map_str
from table import row

CLUSTER = Path(__file__).resolve().parents[2] / "crates/ledger/cluster/cluster"
CALM_S, DRIVERS_RAMP_S, LOSS_S = 20, 15, 20
# The drivers and the watch on the ledger end before the fleet does.
LEAST_AFTER_S = 30
# A claim that is listed at this age is no payment that is merely under way.
LEFT_AGE_S = 2
STEP_S = 10


def start(stack: ExitStack, *command: object, **pipes: Any) -> subprocess.Popen[str]:
    process = stack.enter_context(subprocess.Popen(map_str(list(command)), text=True, **pipes))
    stack.callback(process.terminate)
    return process


def start_drivers(args: argparse.Namespace, stack: ExitStack, out: Path) -> subprocess.Popen[str]:
    edges = ",".join(edge["address"] for edge in json.loads((out / "map.json").read_text())["edges"])
    target = ["--edges", edges, "--ca", out / "root.pem", "--server-name", SERVER_NAME]
    times = ["--epoch", time.time() + DRIVERS_RAMP_S, "--ramp", DRIVERS_RAMP_S, "--seconds", CALM_S + 2 * LOSS_S]
    flags = ["--drivers", args.phones // 10, "--threads", 1, "--gap", 15, "--fault-at", 0, "--seed", args.seed]
    output = stack.enter_context((out / "drivers").open("w"))
    return start(stack, args.offers, "drivers", *target, *times, *flags, stdout=output)


def watch_claims(args: argparse.Namespace, out: Path) -> str:
    """Lists what has been left in the ledger, while the zone is away."""
    ledger = " ".join(tomllib.loads(next(out.glob("edge-*.toml")).read_text())["ledger"])
    began, last, keys = time.time(), 0.0, set[str]()
    while (asked := time.time()) < began + 2 * LOSS_S:
        command = [args.larkwire, "ledger", "list", "--all", "--json", f"--ledger={ledger}"]
        listing = subprocess.run(command, capture_output=True, text=True, check=False)
        claims = map(json.loads, listing.stdout.splitlines())
        # The ledger lists whole seconds.
        left = {claim["key"] for claim in claims if claim["claimed_at"] + 1 <= asked - LEFT_AGE_S}
        # A shard that cannot be asked may hold some.
        if left or listing.returncode:
            last = time.time() - began
        keys |= left
        time.sleep(0.5)
    return f"{len(keys)} claims were left for over {LEFT_AGE_S} s. From {last:.1f} s after the loss, there was none."


def offers(out: Path) -> str:
    drivers = [json.loads(line) for line in (out / "drivers").read_text().splitlines()]
    waits = sorted(wait for driver in drivers for _, wait in driver["waits"])
    lost = sum(driver["lost"] for driver in drivers)
    return f"{len(waits)} offers, {lost} lost: p99 {waits[len(waits) * 99 // 100]:.2f} s, longest {waits[-1]:.2f} s."


def sightings(out: Path) -> Iterator[tuple[int, dict[str, Any], bool]]:
    """Each request of the crowd, with its phone and whether it was answered."""
    for path in out.glob("crowd*.jsonl"):
        phones = {}
        with path.open() as lines:
            for event in map(json.loads, lines):
                if sent := event.get("sent"):
                    phones[sent["id"]] = sent["phone"]
                elif ended := event.get("ended"):
                    phone = phones.pop(ended["id"])
                    if "to" in ended.get("seen", {}):
                        yield phone, ended["seen"], "response" in ended["outcome"]


def course(out: Path, struck: float) -> None:
    """Where the phones were, and how long their answered small requests waited."""
    world = json.loads((out / "map.json").read_text())
    cities = {edge["address"]: edge["city"] for edge in world["edges"]}
    at_edge: dict[int, Counter[str]] = {}
    at_home: Counter[int] = Counter()
    waits: dict[int, list[int]] = {}
    for phone, seen, is_answered in sightings(out):
        step = int((seen["due_ms"] / 1000 - struck) // STEP_S)
        at_edge.setdefault(step, Counter())[seen["to"]] += 1
        at_home[step] += cities[seen["to"]] == phone % len(world["cities"])
        # A write with no key that the lost edge may have run ends as unknown. The drill counts those.
        if seen["class"] in ("ride", "payment") and is_answered:
            waits.setdefault(step, []).append(seen["wait_ms"])
    row("Seconds from the loss", "Small p99, ms", "In their own city, %", "Requests a second at each edge")
    for step in sorted(waits)[:-1]:
        if -2 <= step < 6 or step > 0 and step % 3 == 0:
            small, counts = sorted(waits[step]), at_edge[step]
            home = f"{100 * at_home[step] / counts.total():.1f}"
            rates = " ".join(str(counts[edge] // STEP_S) for edge in cities)
            row(step * STEP_S, small[len(small) * 99 // 100], home, rates)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("larkwire", type=lambda path: Path(path).resolve())
    parser.add_argument("offers", type=lambda path: Path(path).resolve())
    parser.add_argument("--phones", type=int, default=8000)
    parser.add_argument("--after", type=int, default=0, metavar="SECONDS", help="how long to go on after the return")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", action="store_true", help="keep the logs and histories")
    args, more = parser.parse_known_args()
    with ExitStack() as stack:
        folder = Path(tempfile.mkdtemp() if args.keep else stack.enter_context(tempfile.TemporaryDirectory()))
        # PostgreSQL runs as its own user, and has to reach its folder.
        folder.chmod(0o711)
        out = folder / "run"
        mailbox = start(stack, args.offers, "mailbox", "127.0.0.1:0", stdout=subprocess.PIPE)
        assert mailbox.stdout
        flags = {
            "out": out,
            "cluster": CLUSTER,
            "mailbox": f"h2c://{mailbox.stdout.readline().split()[-1]}",
            "regions": 2,
            "shards": 1,
            "cities": 2,
            "edges-per-city": 3,
            "phones": args.phones,
            "phones-per-process": 500,
            "seed": args.seed,
            "acts": "lose-zone",
            "warm-up-seconds": 40,
            "act-seconds": LOSS_S,
            "last-rest-seconds": max(args.after, LEAST_AFTER_S),
        }
        words = (f"--{name}={value}" for name, value in flags.items())
        drill = start(stack, args.larkwire, "drill", "--settle", *words, *more, stderr=subprocess.PIPE)
        drivers, struck, claims = None, None, ""
        for line in drill.stderr or ():
            print(line, end="", file=sys.stderr)
            if line.endswith("  calm\n"):
                drivers = start_drivers(args, stack, out)
            elif line.endswith("  lose-zone\n"):
                struck = time.time()
                claims = watch_claims(args, out)
        code = drill.wait()
        if not drivers or not struck:
            sys.exit("The drill did not get as far as the loss.")
        if drivers.wait():
            sys.exit("An offer was wrong, repeated or out of order.")
        print(claims, offers(out), *([f"The histories are in {out}."] if args.keep else []), sep="\n")
        course(out, struck)
        sys.exit(code)


if __name__ == "__main__":
    main()
