#!/usr/bin/env python3
"""Kills, pauses and cuts off edges and backends while phones pay on `city`, and measures how their payments end.

    crates/ledger/cluster/install.sh
    cargo build --release -p larkwire-cli
    sudo unshare --net sh -c 'ip link set lo up && bench/ledger/settling.py --store postgres'

It needs a network namespace of its own, since it cuts ports off with nftables. It exits with 1 if a payment is charged
twice, gets a wrong answer or none, a claim is left for 15 s, or the p99 of a scene's caught payments is over 2 s.
"""

import argparse
import json
import os
import random
import signal
import socket
import sys
import time
import uuid
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from programs import (
    IN_MEMORY,
    ON_DISK,
    Process,
    address,
    end_cleanly_when_terminated,
    make_certificate,
    output,
    spawn,
    temporary_folder,
)

EDGES, BACKENDS = 6, 3
WARM_UP = 5
# Seconds from one fault to the next, and for which each lasts.
SCENE, FAULT = 17, 12
RECEIPT_LIMIT_MS, CLAIM_LIMIT_S = 2000, 15
# A claim that is listed at this age is no payment that is merely under way.
LEFT_AGE_S = 2
ORPHANS = "edge killed with its phones"
SCENES = [f"{victim} {harm}" for harm in ("killed", "paused", "cut off") for victim in ("edge", "backend")] + [ORPHANS]


@dataclass
class Server:
    stack: ExitStack
    command: list[str | Path]
    address: str = "127.0.0.1:0"

    def start(self) -> None:
        self.process = spawn(self.stack, *self.command, "--listen", self.address)
        self.address = address(self.process)

    def harm(self, how: str) -> Callable[[], object]:
        """Returns what mends it."""
        if how == "killed":
            self.process.kill()
            return self.start
        if how == "paused":
            self.process.send_signal(signal.SIGSTOP)
            return partial(self.process.send_signal, signal.SIGCONT)
        port = self.address.rpartition(":")[2]
        rules = "".join(f"meta l4proto {{ tcp, udp }} th {end} {port} drop; " for end in ("sport", "dport"))
        output("nft", f"table ip cut {{ chain in {{ type filter hook input priority 0; {rules}}}; }}")
        return partial(output, "nft", "delete table ip cut")


@dataclass
class Scene:
    name: str
    victim: str
    began: float
    # The last time at which the ledger listed a claim that had been left, and all such keys.
    last_claim: float = 0
    left: set[str] = field(default_factory=set)


@dataclass
class Run:
    args: argparse.Namespace
    stack: ExitStack

    def __post_init__(self) -> None:
        self.folder = temporary_folder(self.stack, IN_MEMORY)
        self.certificate, key = make_certificate(self.folder)
        self.ledger = self.make_ledger()
        backend = [self.args.larkwire, "backend", "--threads=1", f"--payment-ms={self.args.payment_ms}"]
        self.backends = self.start([*backend, "--attempts", self.folder / "attempts"], BACKENDS)
        edge = [self.args.larkwire, "edge", "--workers=1", "--cert", self.certificate, "--key", key]
        edge += ["--ledger", self.ledger, *(f"--backend={self.args.scheme}://{it.address}" for it in self.backends)]
        *self.edges, self.lone_edge = self.start(edge + self.args.settle * ["--settle-path=/settle"], EDGES + 1)

    def make_ledger(self) -> str:
        folder = temporary_folder(self.stack, ON_DISK)
        ledger = str(folder / "ledger.db")
        if self.args.store == "postgres":
            cluster = partial(output, Path(__file__).resolve().parents[2] / "crates/ledger/cluster/cluster", folder)
            ledger = cluster("up", "--direct", "--shards=1", f"--owner={os.getpid()}")
            self.stack.callback(cluster, "down")
        output(self.args.larkwire, "ledger", "init", "--ledger", ledger)
        return ledger

    def start(self, command: list[str | Path], count: int) -> list[Server]:
        servers = [Server(self.stack, command) for _ in range(count)]
        for server in servers:
            server.start()
        return servers

    def phones(self, name: str, edges: list[Server], rate: int, seconds: int) -> Process:
        """Some phones pay far more often than others."""
        with (workload := self.folder / f"{name}.workload").open("w") as file:
            at = 0.0
            while (at := at + random.expovariate(rate)) < seconds:
                phone = int(3 * rate * random.random() ** 1.5)
                headers = [["authorization", f"Bearer {phone:064}"], ["idempotency-key", str(uuid.uuid4())]]
                request = {"phone": phone, "at_ms": int(at * 1000), "method": "POST", "path": "/bytes/300"}
                request |= {"headers": headers, "request_bytes": 200, "response_bytes": 300, "class": "payment"}
                print(json.dumps(request), file=file)
        flags: list[str | Path] = ["--edge", ",".join(edge.address for edge in edges), "--ca", self.certificate]
        flags += ["--server-name=localhost", "--link=city", "--json", f"--warm-up-seconds={WARM_UP}"]
        flags += ["--workload", workload, "--history", self.folder / name, f"--seed={self.args.seed}"]
        return spawn(self.stack, self.args.phones_from, "fleet", *flags)

    def play(self) -> list[Scene]:
        fleet = self.phones("phones", self.edges, self.args.rate, 3 + SCENE * len(self.args.scenes))
        time.sleep(WARM_UP + 3)
        scenes = [self.strike(name, number) for number, name in enumerate(self.args.scenes)]
        fleet.communicate()
        return scenes

    def strike(self, name: str, number: int) -> Scene:
        if name == ORPHANS:
            orphans = self.phones("orphans", [self.lone_edge], self.args.rate, 60)
            time.sleep(WARM_UP + 2)
            scene = Scene(name, self.lone_edge.address, time.time())
            self.lone_edge.harm("killed")
            orphans.kill()
            self.watch(scene, CLAIM_LIMIT_S + 2)
            return scene
        kind, how = name.split(" ", 1)
        servers = self.edges if kind == "edge" else self.backends
        victim = servers[number // 2 % len(servers)]
        scene = Scene(name, victim.address, time.time())
        mend = victim.harm(how)
        self.watch(scene, FAULT)
        mend()
        self.watch(scene, SCENE)
        return scene

    def watch(self, scene: Scene, seconds: int) -> None:
        while (now := time.time()) < scene.began + seconds:
            for claim in self.claims():
                if scene.began - LEFT_AGE_S <= claim["claimed_at"] + 1 <= now - LEFT_AGE_S:
                    scene.last_claim = now
                    scene.left.add(claim["key"])
            time.sleep(0.5)

    def claims(self) -> list[dict[str, Any]]:
        lines = output(self.args.larkwire, "ledger", "list", "--all", "--json", "--ledger", self.ledger).splitlines()
        return list(map(json.loads, lines))

    def read_table(self) -> tuple[dict[str, list[str]], set[str]]:
        """Each key's executions, and the keys that were asked about."""
        executions: dict[str, list[str]] = {}
        asked, attempts, payments = set(), set(), set()
        for line in filter(lambda line: line.endswith("}}"), (self.folder / "attempts").read_text().splitlines()):
            ((kind, row),) = json.loads(line).items()
            if kind == "void":
                asked.add(row["key"])
                attempts.add(row["attempt"])
            elif row["attempt"] not in attempts and row["payment"] not in payments:
                attempts.add(row["attempt"])
                payments.add(row["payment"])
                executions.setdefault(row["key"], []).append(row["execution"])
        return executions, asked

    def read_calls(self) -> list[dict[str, Any]]:
        calls: dict[int, dict[str, Any]] = {}
        for event in map(json.loads, (self.folder / "phones").read_text().splitlines()):
            if isinstance(event, dict) and (part := event.get("sent") or event.get("ended")):
                calls.setdefault(part["id"], {}).update(part)
        return list(calls.values())


def judge(call: dict[str, Any], executions: list[str]) -> str:
    outcome = call.get("outcome")
    if len(executions) > 1:
        return "charged twice"
    if not isinstance(outcome, dict):
        return "unfinished"
    if (response := outcome.get("response")) and response["status"] < 400:
        return "paid" if response["right_body"] and executions == [response.get("execution")] else "wrong"
    if "unknown" in outcome:
        return "unknown"
    return "wrong" if executions else "refused"


def is_caught(call: dict[str, Any], scene: Scene, asked: set[str]) -> bool:
    """It was open during the fault, and its phone was on the victim or its backend was asked about it."""
    seen = call["seen"]
    is_during = seen["due_ms"] / 1000 < scene.began + FAULT and (seen["due_ms"] + seen["wait_ms"]) / 1000 > scene.began
    return is_during and (seen.get("from") == scene.victim or call["key"] in asked)


def summary(calls: list[dict[str, Any]], payment_ms: int) -> dict[str, int]:
    """Waits beyond the backend's own time. One with no receipt counts as a day."""
    waits = sorted(call["seen"]["wait_ms"] - payment_ms if call["end"] == "paid" else 86_400_000 for call in calls) or [
        0
    ]
    return {"count": len(calls), "p50": waits[len(waits) // 2], "p99": waits[len(waits) * 99 // 100], "max": waits[-1]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "--larkwire", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/larkwire"
    )
    parser.add_argument("--phones-from", type=Path, help="another release's program, to run the phones")
    parser.add_argument("--store", choices=["sqlite", "postgres"], default="sqlite")
    parser.add_argument("--scheme", choices=["http", "h2c"], default="http", help="how edges speak to backends")
    parser.add_argument("--rate", type=int, default=400, help="payments a second")
    parser.add_argument("--payment-ms", type=int, default=200, help="the backend's own time")
    parser.add_argument("--scenes", nargs="+", choices=SCENES, default=SCENES, metavar="SCENE", help=", ".join(SCENES))
    parser.add_argument("--no-settle", dest="settle", action="store_false", help="leave --settle-path out, to compare")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    args = parser.parse_args()
    args.phones_from = args.phones_from or args.larkwire
    if any(name.startswith(("eth", "en", "wl")) for _, name in socket.if_nameindex()):
        sys.exit("run this in a network namespace of its own")
    random.seed(args.seed)
    end_cleanly_when_terminated()
    with ExitStack() as stack:
        run = Run(args, stack)
        scenes = run.play()
        executions, asked = run.read_table()
        calls = run.read_calls()
        left = len(run.claims())
    for call in calls:
        call["end"] = judge(call, executions.get(call["key"], []))
    ends = Counter(call["end"] for call in calls)
    calls = [call for call in calls if "seen" in call]
    is_met = set(ends) == {"paid"} and left == 0
    print(f"{args.store}, seed {args.seed}: {dict(ends)}, {left} claims left")
    print(f"{'all payments':28} {summary(calls, args.payment_ms)}")
    for scene in scenes:
        caught = summary([call for call in calls if is_caught(call, scene, asked)], args.payment_ms)
        lasted = max(0, scene.last_claim - scene.began)
        # A scene that has caught nothing shows nothing.
        is_met &= bool(caught["count"] or scene.left)
        is_met &= caught["p99"] <= RECEIPT_LIMIT_MS and lasted < CLAIM_LIMIT_S
        print(f"{scene.name:28} {caught}, {len(scene.left)} claims left to sweeps, the last for {lasted:.1f} s")
    sys.exit(0 if is_met else 1)


if __name__ == "__main__":
    main()
