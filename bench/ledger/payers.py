"""One machine's share of the payments: whole edges with their phones and backend, or only their ledger work."""

import argparse
import json
import random
import uuid
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from programs import (
    IN_MEMORY,
    Process,
    address,
    cpu_seconds,
    make_certificate,
    output,
    read_line,
    sleep_until,
    spawn,
    temporary_folder,
)

# Seconds from the start until waits count. Phones connect in the first half, and pay in the second.
WARM_UP = 10
CONTROL_SHARE = 0.05
PERCENTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1}


@dataclass
class LedgerOnly:
    """Processes that do an edge's ledger work and nothing else."""

    args: argparse.Namespace
    stack: ExitStack

    def __post_init__(self) -> None:
        program, count = self.args.larkwire.parent / "examples/load", self.args.edges
        # From half to one and a half times the mean.
        rates = [self.args.rate / count * (0.5 + (index + 0.5) / count) for index in range(count)]
        sizes = [str(WARM_UP + self.args.seconds), str(self.args.response_bytes)]
        self.clients = [spawn(self.stack, program, self.args.ledger, str(rate), *sizes) for rate in rates]
        if any(read_line(client) != "ready\n" for client in self.clients):
            raise SystemExit("a client did not start")

    def pay(self, start: float) -> dict[str, Any]:
        sleep_until(start)
        self.tell_clients()
        times = [pair for client in self.clients for pair in json.loads(read_line(client))]
        self.tell_clients()
        if any(client.wait() != 0 for client in self.clients):
            raise SystemExit("a client failed")

        def milliseconds(start: int, end: int) -> list[float]:
            return sorted(round(took / 1000, 1) for due, took in times if start <= due / 1e6 < end)

        end = WARM_UP + self.args.seconds
        measured = milliseconds(WARM_UP, end)
        return {
            "added_ms": {name: measured[int(share * (len(measured) - 1))] for name, share in PERCENTILES.items()},
            "p99_by_5_s": [(part := milliseconds(at, at + 5))[len(part) * 99 // 100] for at in range(0, end, 5)],
            "payments": len(times),
        }

    def tell_clients(self) -> None:
        for client in self.clients:
            print(file=client.stdin, flush=True)


@dataclass
class WholeEdges:
    """Edges with a backend. Some of their phones' requests go without a key, for comparison."""

    args: argparse.Namespace
    stack: ExitStack
    count: int

    def __post_init__(self) -> None:
        # The histories are the benchmark's own, and would queue with the WAL on the disk.
        self.folder = temporary_folder(self.stack, IN_MEMORY)
        self.certificate, key = make_certificate(self.folder)
        backend = address(
            self.serve("backend", "--plain", "--threads", "4", "--history", self.folder / "backend.jsonl")
        )
        edge = ["edge", "--backend", f"h2c://{backend}", "--workers", "1", "--ledger", self.args.ledger]
        self.edges = [self.serve(*edge, "--cert", self.certificate, "--key", key) for _ in range(self.count)]
        self.addresses = list(map(address, self.edges))

    def pay_once(self) -> None:
        url = f"https://{self.addresses[0].replace('127.0.0.1', 'localhost')}/bytes/{self.args.response_bytes}"
        output(self.args.larkwire, "request", url, "--ca", self.certificate, "-X", "POST", "-d", "x",
               "-H", f"idempotency-key: {uuid.uuid4()}", "-H", "authorization: Bearer x")  # fmt: skip

    def pay(self, start: float) -> dict[str, Any]:
        """Afterwards the phones send every payment again, and the histories are checked."""
        histories = [self.folder / "phones.jsonl", self.folder / "backend.jsonl"]
        fleet: list[str | Path] = ["fleet", "--edge", ",".join(self.addresses), "--workload", self.write_workload()]
        fleet += ["--ca", self.certificate, "--server-name", "localhost", "--json", "--audit"]
        fleet += ["--history", histories[0], "--warm-up-seconds", str(WARM_UP // 2)]
        sleep_until(start)
        report = json.loads(output(self.args.larkwire, *fleet))
        findings = json.loads(output(self.args.larkwire, "check", "--json", *histories))
        keyed, unkeyed = report["payment_ms"], report["other_ms"]
        payments = findings["payments"]
        return {
            "added_ms": {name: round(keyed[name] - unkeyed[name], 1) for name in ("p50", "p99")},
            "payment_ms": {name: round(keyed[name], 1) for name in PERCENTILES},
            "unkeyed_ms": {name: round(unkeyed[name], 1) for name in PERCENTILES},
            "p99_by_5_s": [round(window["interactive_p99_ms"]) for window in report["windows"]],
            "measured": keyed["count"],
            "failed": report["failed"] + payments["sent"] - payments["replayed_in_audit"],
            "payments": payments,
            "edges_cpu_s": cpu_seconds([edge.pid for edge in self.edges]),
        }

    def write_workload(self) -> Path:
        """Each phone picks an edge at random, so the edges' loads are uneven."""
        path, at, warm_up = self.folder / "workload.jsonl", 0.0, WARM_UP // 2
        with path.open("w") as file:
            while (at := at + random.expovariate(self.args.rate / (1 - CONTROL_SHARE))) < warm_up + self.args.seconds:
                phone, keyed = random.randrange(self.count * 10), random.random() >= CONTROL_SHARE
                # The report keeps each class apart, so another class leaves the warm-up out.
                kind = "ride" if at < warm_up else "payment" if keyed else "other"
                headers = [["authorization", f"Bearer {phone:064}"]]
                if keyed:
                    headers.append(["idempotency-key", str(uuid.uuid4())])
                request = {
                    "phone": phone,
                    "at_ms": int(at * 1000),
                    "method": "POST" if keyed else "PUT",
                    "path": f"/bytes/{self.args.response_bytes}",
                    "headers": headers,
                    "request_bytes": 200,
                    "response_bytes": self.args.response_bytes,
                    "class": kind,
                }
                print(json.dumps(request), file=file)
        return path

    def serve(self, *arguments: str | Path) -> Process:
        return spawn(self.stack, self.args.larkwire, *arguments, "--listen", "127.0.0.1:0")
