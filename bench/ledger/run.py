#!/usr/bin/env python3
"""Measures what the ledger adds to a payment: many real edges on one replicated PostgreSQL.

Phones send payments at random times, whether or not earlier ones have been answered. Among them go
requests of the same size with no key, which take the same path but for the ledger.
Run crates/ledger/cluster/install.sh and `cargo build --release` first.
"""

import argparse
import json
import os
import random
import re
import subprocess
import tempfile
import time
import urllib.request
import uuid
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
CLUSTER = ROOT / "crates/ledger/cluster/cluster"
CONTROL_SHARE = 0.05
WARM_UP = 5
PRELOAD_SESSIONS = 8
# The preloaded keys start to expire as soon as the first edge runs.
HEAD_START_SECONDS = 30


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larkwire", type=Path, default=ROOT / "target/release/larkwire")
    parser.add_argument("--edges", type=int, default=400)
    parser.add_argument("--rate", type=int, default=10_000, help="payments a second")
    parser.add_argument("--keys", type=int, default=10_000_000, help="keys stored throughout")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--response-bytes", type=int, default=200)
    parser.add_argument("--sqlite", action="store_true", help="use an empty SQLite file instead")
    parser.add_argument("--set", action="append", default=["shared_buffers=8GB"], metavar="NAME=VALUE")
    args = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        print(json.dumps(Bench(args, folder, stack).run()))


@dataclass
class Bench:
    args: argparse.Namespace
    folder: Path
    stack: ExitStack
    ledger: str = ""

    def run(self) -> dict[str, Any]:
        output("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
               "-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost",
               "-addext", "basicConstraints=CA:FALSE",
               "-keyout", self.folder / "key.pem", "-out", self.folder / "cert.pem")  # fmt: skip
        workload = self.write_workload()
        backend = address(self.serve("backend", "--listen", "127.0.0.1:0"))
        self.ledger = str(self.folder / "ledger.db") if self.args.sqlite else self.start_cluster()
        result = {} if self.args.sqlite else self.preload(backend)

        edges = [self.start_edge(backend) for _ in range(self.args.edges)]
        addresses = ",".join(address(edge) for edge in edges)
        before = self.counters(edges)
        with ThreadPoolExecutor() as pool:
            fleet = pool.submit(output, self.args.larkwire, "fleet", "--edge", addresses, "--workload", workload,
                                "--ca", self.folder / "cert.pem", "--server-name", "localhost",
                                "--threads", "6", "--json")  # fmt: skip
            if not self.args.sqlite:
                result["waits"] = self.sample_waits(fleet)
        report = json.loads(fleet.result())
        growth = {name: value - before[name] for name, value in self.counters(edges).items()}

        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{backend}/_backend/executions") as response:
            executions = json.load(response).values()
        unsettled = output(self.args.larkwire, "ledger", "list", "--all", "--json", "--ledger", self.ledger)
        for name in ("payment_ms", "other_ms"):
            result[name] = {key: round(report[name][key], 1) for key in ("p50", "p99", "p999", "max")}
        return result | {
            "added_p99_ms": round(report["payment_ms"]["p99"] - report["other_ms"]["p99"], 1),
            "p99_by_5_s": [round(window["interactive_p99_ms"]) for window in report["windows"]],
            "payments": len(executions),
            **{name: report[name] for name in ("failed", "wrong", "unfinished", "failures")},
            "executed_twice": sum(count > 1 for count in executions),
            "unsettled": len(unsettled.splitlines()),
            "per_payment": {name: round(value / len(executions), 2) for name, value in growth.items()},
            **({} if self.args.sqlite else {"keys_at_end": self.number("SELECT count(*) FROM larkwire.settled")}),
        }

    def write_workload(self) -> Path:
        """Each phone picks an edge at random, so the edges' loads are uneven."""
        path, draw, at = self.folder / "workload.jsonl", random.Random(1), 0.0
        with path.open("w") as file:
            while (at := at + draw.expovariate(self.args.rate / (1 - CONTROL_SHARE))) < WARM_UP + self.args.seconds:
                phone, keyed = draw.randrange(self.args.edges * 10), draw.random() >= CONTROL_SHARE
                # The report keeps each class apart, so another class leaves the warm-up out.
                kind = "ride" if at < WARM_UP else "payment" if keyed else "other"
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

    def start_cluster(self) -> str:
        settings = [f"--set={setting}" for setting in self.args.set]
        url = output(CLUSTER, self.folder, "up", "--direct", f"--owner={os.getpid()}", *settings)
        self.stack.callback(output, CLUSTER, self.folder, "down")
        return url

    def preload(self, backend: str) -> dict[str, Any]:
        """Copies one real record under random keys, dated so that they expire as fast as new ones arrive."""
        edge = self.start_edge(backend)
        url = f"https://{address(edge).replace('127.0.0.1', 'localhost')}/bytes/{self.args.response_bytes}"
        output(self.args.larkwire, "request", url, "--ca", self.folder / "cert.pem", "-X", "POST", "-d", "x",
               "-H", "authorization: Bearer x")  # fmt: skip
        edge.terminate()
        edge.wait()
        keys = self.args.keys + HEAD_START_SECONDS * self.args.rate
        statement = f"""
            WITH sample AS MATERIALIZED (SELECT now, record FROM larkwire.ledger, larkwire.settled LIMIT 1)
            INSERT INTO larkwire.settled
            SELECT md5(n::text)::uuid, now - 86400000 + n::bigint / {self.args.rate} * 1000, record
            FROM sample, generate_series({{}}, {keys}, {PRELOAD_SESSIONS}) AS n"""
        with ThreadPoolExecutor(PRELOAD_SESSIONS) as pool:
            list(pool.map(self.sql, (statement.format(first) for first in range(PRELOAD_SESSIONS))))
        # The run starts right after a checkpoint, when every first touch of a page copies it into the WAL.
        self.sql("VACUUM larkwire.settled")
        self.sql("CHECKPOINT")
        while self.number("SELECT max(pg_current_wal_lsn() - replay_lsn) FROM pg_stat_replication") > 1 << 20:
            time.sleep(0.5)
        os.sync()
        sizes = {
            "table": "pg_table_size('larkwire.settled')",
            "key_index": "pg_relation_size('larkwire.settled_pkey')",
            "time_index": "pg_relation_size('larkwire.settled_settled_at_idx')",
        }
        per_key = {name: round(self.number(f"SELECT {size}") / keys, 1) for name, size in sizes.items()}
        per_key["record"] = self.number("SELECT length(record) FROM larkwire.settled LIMIT 1")
        return {"bytes_per_key": per_key}

    def sample_waits(self, fleet: Future[str]) -> dict[str, int]:
        """What the edges' busy connections were doing, counted every two seconds."""
        waits: Counter[str] = Counter()
        while not wait([fleet], timeout=2).done:
            busy = "SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity WHERE state = 'active'"
            waits.update(self.sql(f"{busy} AND application_name = 'larkwire'").split())
        return dict(waits.most_common(6))

    def counters(self, edges: list[subprocess.Popen[str]]) -> dict[str, float]:
        counters = {"edge_cpu_us": sum(cpu_microseconds(str(edge.pid)) for edge in edges)}
        if self.args.sqlite:
            return counters | {"file_bytes": os.path.getsize(self.ledger)}
        primary = output(CLUSTER, self.folder, "primary")
        postmaster = (self.folder / f"node{primary}/disk/data/postmaster.pid").read_text().split()[0]
        family = [postmaster, *Path(f"/proc/{postmaster}/task/{postmaster}/children").read_text().split()]
        return counters | {
            "primary_cpu_us": sum(map(cpu_microseconds, family)),
            "wal_bytes": self.number("SELECT pg_current_wal_lsn() - '0/0'"),
            "commits": self.number("SELECT sum(sequence) FROM larkwire.sessions"),
            "expired": self.number("SELECT n_tup_del FROM pg_stat_user_tables WHERE relname = 'settled'"),
        }

    def start_edge(self, backend: str) -> subprocess.Popen[str]:
        return self.serve("edge", "--listen", "127.0.0.1:0", "--backend", f"h2c://{backend}", "--workers", "1",
                          "--cert", self.folder / "cert.pem", "--key", self.folder / "key.pem",
                          "--ledger", self.ledger)  # fmt: skip

    def serve(self, *arguments: str | Path) -> subprocess.Popen[str]:
        env = os.environ | {"RUST_LOG": "error"}
        process = subprocess.Popen([self.args.larkwire, *arguments], stdout=subprocess.PIPE, text=True, env=env)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def sql(self, statement: str) -> str:
        superuser = self.ledger.replace("//larkwire:", "//postgres:")
        return output("psql", "-XAtqc", statement, f"{superuser}&target_session_attrs=read-write")

    def number(self, query: str) -> int:
        return int(self.sql(query))


def address(server: subprocess.Popen[str]) -> str:
    found = server.stdout and re.search(r"127\.0\.0\.1:\d+", server.stdout.readline())
    if not found:
        raise SystemExit("a server did not start")
    return found[0]


def cpu_microseconds(pid: str) -> float:
    """The user and system time of a process and of the children that it has reaped."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0
    return sum(map(int, fields[11:15])) * 1e6 / os.sysconf("SC_CLK_TCK")


def output(*command: str | Path) -> str:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise SystemExit(f"{command[0]} {command[1]} failed: {result.stderr}{result.stdout[:1000]}")
    return result.stdout.strip()


if __name__ == "__main__":
    main()
