#!/usr/bin/env python3
"""Strikes a ledger's machine while phones pay through edges, and measures how long their payments wait.

    crates/ledger/cluster/install.sh
    cargo build --release -p larkwire-cli
    bench/ledger/outages.py --scenes killed silent silent-leader switchover
    bench/ledger/outages.py --shards 3 --scenes stalling

Half of the phones pay with keys of their own, which must wait for their shard. The others draw theirs, and can steer.
Each scene prints a line of JSON. It exits with 1 if a payment fails, or if `larkwire check` finds a promise broken.
"""

import argparse
import csv
import json
import os
import random
import signal
import sys
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from programs import (
    IN_MEMORY,
    Process,
    address,
    end_cleanly_when_terminated,
    make_certificate,
    output,
    spawn,
    temporary_folder,
)

ROOT = Path(__file__).resolve().parents[2]
WARM_UP, CALM = 2, 3
# Each scene's length in seconds.
SCENES = {
    # The primary's processes end, so its machine refuses connections.
    "killed": 9,
    # They stop with the machine's etcd, as in a power cut.
    "silent": 14,
    # The same, and that etcd was the leader.
    "silent-leader": 14,
    "switchover": 9,
    # The machine stops and goes on in turn.
    "stalling": 30,
}
SLOW_MS = 100
ETCD_PORT = 12379


@dataclass
class Run:
    args: argparse.Namespace
    stack: ExitStack

    def __post_init__(self) -> None:
        args, self.folder = self.args, temporary_folder(self.stack, IN_MEMORY)
        self.folder.chmod(0o711)
        self.nodes = args.keep or self.folder / "nodes"
        self.cluster = partial(output, args.checkout / "crates/ledger/cluster/cluster", self.nodes)
        url = self.cluster("up", "--direct", f"--shards={args.shards}", f"--owner={os.getpid()}")
        self.stack.callback(self.cluster, "down")
        output(args.larkwire, "ledger", "init", "--ledger", url)
        if args.gatherers:
            self.start_gatherers(url)
        self.certificate, key = make_certificate(self.folder)
        backend = self.serve("backend", "--threads=1", "--history", self.folder / "backend.jsonl")
        edge = ["edge", f"--backend=http://{backend}", "--workers=1", f"--ledger={url}"]
        self.edges = [self.serve(*edge, "--cert", self.certificate, "--key", key) for _ in range(args.edges)]

    def start_gatherers(self, url: str) -> None:
        """They are not struck, which is the harder case: each holds its edges' links open."""
        for shard in url.split():
            login, _, rest = shard.partition("@")
            hosts, _, database = rest.partition("/")
            for host in hosts.split(","):
                self.serve("ledger", "gather", f"--ledger={login}@{host}/{database}")

    def serve(self, *arguments: str | Path) -> str:
        return address(spawn(self.stack, self.args.larkwire, *arguments, "--listen=127.0.0.1:0"))

    def phones(self, name: str, seconds: int, *flags: str) -> Process:
        settings = {
            "edge": ",".join(self.edges),
            "ca": self.certificate,
            "server-name": "localhost",
            "rtt-ms": 2,
            "threads": 1,
            "phones": self.args.rate // 2,
            "payment-gap-ms": 1000,
            "rate-percent": 1,
            "tiles-kept-percent": 0,
            "warm-up-seconds": WARM_UP,
            "seconds": seconds,
            "seed": random.randrange(1 << 32),
            "history": self.folder / f"{name}.jsonl",
            "waits": self.folder / f"{name}.csv",
        }
        words = [f"--{flag}={value}" for flag, value in settings.items()]
        return spawn(self.stack, self.args.larkwire, "fleet", "--audit", "--json", *words, *flags)

    def play(self, number: int, scene: str) -> dict[str, Any]:
        self.cluster("healthy", "--wait=120")
        node, seconds = int(self.cluster("primary")), CALM + SCENES[scene]
        processes = [int(pid) for pid in self.cluster("processes", str(node)).split()]
        self.lead_etcd_from(node if scene == "silent-leader" else (node + 1) % 3)
        kinds = {"own": [], "drawn": ["--client-keys=payments"]}
        fleets = [self.phones(f"{kind}{number}", seconds, *flags) for kind, flags in kinds.items()]
        time.sleep(WARM_UP + CALM)
        struck = time.time()
        mend = self.strike(scene, node, processes)
        for fleet in fleets:
            fleet.communicate()
        figures = {kind: self.figures(f"{kind}{number}", struck) for kind in kinds}
        has_failed_over = int(self.cluster("primary")) != node
        mend()
        return {
            "scene": scene,
            "struck": round(struck, 3),
            "failed_over": has_failed_over,
            **figures,
        }

    def lead_etcd_from(self, node: int) -> None:
        hosts = json.loads((self.nodes / "cluster.json").read_text())["hosts"]
        statuses = [ask_etcd(host, "status", {}) for host in hosts]
        members = [status["header"]["member_id"] for status in statuses]
        ask_etcd(hosts[members.index(statuses[0]["leader"])], "transfer-leadership", {"targetID": members[node]})

    def strike(self, scene: str, node: int, processes: list[int]) -> Callable[[], object]:
        """Returns what mends it."""
        match scene:
            case "killed":
                self.cluster("kill", str(node))
                return partial(self.cluster, "start", str(node))
            case "silent" | "silent-leader":
                stop(processes)
                return lambda: [self.cluster(verb, str(node)) for verb in ("power-off", "start")]
            case "switchover":
                self.cluster("switchover", str((node + 1) % 3))
            case _:
                end = time.monotonic() + SCENES[scene]
                while time.monotonic() < end:
                    stopped = stop(processes)
                    time.sleep(random.uniform(0.5, 1.5) * self.args.stall_ms / 1000)
                    send(stopped, signal.SIGCONT)
                    time.sleep(random.uniform(0.5, 1.5) * self.args.between_ms / 1000)
        return lambda: None

    def figures(self, name: str, struck: float) -> dict[str, Any]:
        with (self.folder / f"{name}.csv").open() as file:
            rows = [row for row in csv.reader(file) if row[2] == "payment"]
        calm = sorted(int(took) for due, took, *_ in rows if int(due) + int(took) < struck * 1000)
        waits = sorted(int(took) for due, took, *_ in rows if int(due) + int(took) >= struck * 1000)
        return {
            "calm_p50_ms": calm[len(calm) // 2],
            "p50_p90_p99_max_ms": [waits[(len(waits) - 1) * share // 100] for share in (50, 90, 99, 100)],
            "slow_percent": round(100 * sum(wait > SLOW_MS for wait in waits) / len(waits), 1),
            "failed": sum(row[3] != "true" for row in rows),
        }


def ask_etcd(host: str, call: str, question: dict[str, str]) -> Any:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{host}:{ETCD_PORT}/v3/maintenance/{call}", json.dumps(question).encode()) as answer:
        return json.load(answer)


def stop(processes: list[int]) -> list[int]:
    """Stops the children that they have started since they were listed too, and returns them all."""
    stopped: set[int] = set()
    while processes:
        send(processes, signal.SIGSTOP)
        stopped.update(processes)
        lists = (path for pid in processes for path in Path(f"/proc/{pid}/task").glob("*/children"))
        processes = [int(child) for path in lists for child in read(path).split() if int(child) not in stopped]
    return list(stopped)


def read(path: Path) -> str:
    try:
        return path.read_text()
    except OSError:
        return ""


def send(processes: list[int], number: signal.Signals) -> None:
    for pid in processes:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--checkout", type=Path, default=ROOT, help="whose guard to use")
    parser.add_argument("--larkwire", type=Path, default=ROOT / "target/release/larkwire")
    parser.add_argument(
        "--scenes", nargs="+", choices=SCENES, default=["killed", "silent", "silent-leader", "switchover"]
    )
    parser.add_argument("--shards", type=int, default=1)
    parser.add_argument("--edges", type=int, default=4)
    parser.add_argument("--gatherers", action="store_true")
    parser.add_argument("--rate", type=int, default=200, help="payments a second")
    parser.add_argument("--stall-ms", type=int, default=700, help="the mean length of a stall")
    parser.add_argument("--between-ms", type=int, default=700, help="and of the time between two")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="a new folder, in which the nodes' logs stay")
    args = parser.parse_args()
    end_cleanly_when_terminated()
    with ExitStack() as stack:
        run, failed = Run(args, stack), 0
        for number, scene in enumerate(args.scenes):
            figures = run.play(number, scene)
            failed += figures["own"]["failed"] + figures["drawn"]["failed"]
            print(json.dumps(figures), flush=True)
        output(args.larkwire, "check", *run.folder.glob("*.jsonl"))
    sys.exit(1 if failed else 0)


if __name__ == "__main__":
    main()
