#!/usr/bin/env python3
"""Measures what the ledger adds to a payment, with many processes on one replicated PostgreSQL.

Payments start at random times, whether or not earlier ones have been answered. By default each process
does only an edge's ledger work, since whole edges at full rate would take the machine from the database.
With --whole-edges, phones pay through real edges, and some requests go without a key for comparison.

    crates/ledger/cluster/install.sh
    cargo build --release --bins --examples -p larkwire-cli -p larkwire-ledger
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
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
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
# Over wal_keep_size in patroni.yml by enough for a run.
WAL_BYTES = 7 << 30
PERCENTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1}

Process = subprocess.Popen[str]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larkwire", type=Path, default=ROOT / "target/release/larkwire")
    parser.add_argument("--edges", type=int, default=400)
    parser.add_argument("--whole-edges", action="store_true")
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
class Waits:
    """The result of some work, and what the busy connections were doing every two seconds meanwhile."""

    result: list[str]
    counts: dict[str, int]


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
        backend = address(self.serve("backend", "--listen", "127.0.0.1:0"))
        self.ledger = str(self.folder / "ledger.db") if self.args.sqlite else self.start_cluster()
        workload = self.write_workload() if self.args.whole_edges else None
        result = {} if self.args.sqlite else self.preload(backend)
        result |= self.run_edges(backend, workload) if workload else self.run_ledger_only()
        unsettled = output(self.args.larkwire, "ledger", "list", "--all", "--json", "--ledger", self.ledger)
        result["unsettled"] = len(unsettled.splitlines())
        if not self.args.sqlite:
            result["keys_at_end"] = self.number("SELECT count(*) FROM larkwire.settled")
        return result

    def run_ledger_only(self) -> dict[str, Any]:
        program, count = self.args.larkwire.parent / "examples/load", self.args.edges
        # From half to one and a half times the mean.
        rates = [self.args.rate / count * (0.5 + (index + 0.5) / count) for index in range(count)]
        sizes = [str(WARM_UP + self.args.seconds), str(self.args.response_bytes)]
        clients = [self.spawn(program, self.ledger, str(rate), *sizes) for rate in rates]
        if any(read_line(client) != "ready\n" for client in clients):
            raise SystemExit("a client did not start")

        before = self.counters(clients)
        tell(clients)
        waits = self.sample_waits(lambda: [read_line(client) for client in clients])
        times = [pair for line in waits.result for pair in json.loads(line)]
        costs = self.costs(clients, before, len(times))
        tell(clients)
        if any(client.wait() != 0 for client in clients):
            raise SystemExit("a client failed")

        def milliseconds(start: int, end: int) -> list[float]:
            return sorted(round(took / 1000, 1) for due, took in times if start <= due / 1e6 < end)

        end = WARM_UP + self.args.seconds
        measured = milliseconds(WARM_UP, end)
        return {
            "added_ms": {name: measured[int(share * (len(measured) - 1))] for name, share in PERCENTILES.items()},
            "p99_by_5_s": [(part := milliseconds(at, at + 5))[len(part) * 99 // 100] for at in range(0, end, 5)],
            "payments": len(times),
            "waits": waits.counts,
            "per_payment": costs,
        }

    def run_edges(self, backend: str, workload: Path) -> dict[str, Any]:
        edges = [self.start_edge(backend) for _ in range(self.args.edges)]
        fleet = ["fleet", "--edge", ",".join(map(address, edges)), "--workload", str(workload), "--threads", "6"]
        fleet += ["--ca", str(self.folder / "cert.pem"), "--server-name", "localhost", "--json"]
        before = self.counters(edges)
        waits = self.sample_waits(lambda: [output(self.args.larkwire, *fleet)])
        report = json.loads(waits.result[0])
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(f"http://{backend}/_backend/executions") as response:
            executions = json.load(response).values()
        return {
            "payment_ms": {name: round(report["payment_ms"][name], 1) for name in PERCENTILES},
            "unkeyed_ms": {name: round(report["other_ms"][name], 1) for name in PERCENTILES},
            "p99_by_5_s": [round(window["interactive_p99_ms"]) for window in report["windows"]],
            "payments": len(executions),
            **{name: report[name] for name in ("failed", "wrong", "unfinished")},
            "executed_twice": sum(count > 1 for count in executions),
            "waits": waits.counts,
            "per_payment": self.costs(edges, before, len(executions)),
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
        self.sql("VACUUM larkwire.settled")
        self.checkpoint()
        sizes = {
            "table": "pg_table_size('larkwire.settled')",
            "key_index": "pg_relation_size('larkwire.settled_pkey')",
            "time_index": "pg_relation_size('larkwire.settled_settled_at_idx')",
        }
        per_key = {name: round(self.number(f"SELECT {size}") / keys, 1) for name, size in sizes.items()}
        per_key["record"] = self.number("SELECT length(record) FROM larkwire.settled LIMIT 1")
        return {"bytes_per_key": per_key}

    def checkpoint(self) -> None:
        """Leaves every node with old WAL files to reuse, as a server that has run for a while has.

        The run then starts at the worst time: each first change of a page copies it into the WAL.
        """
        self.sql(f"""DO $$ BEGIN WHILE pg_current_wal_lsn() - '0/0' < {WAL_BYTES} LOOP
            PERFORM pg_logical_emit_message(false, '', ''), pg_switch_wal(); END LOOP; END $$""")
        self.sql("CHECKPOINT")
        end = self.sql("SELECT pg_current_wal_lsn()")
        while self.number(f"SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= '{end}'") < 2:
            time.sleep(0.5)
        login, hosts = self.ledger.replace("//larkwire:", "//postgres:").rpartition("/")[0].split("@")
        for host in hosts.split(","):
            output("psql", "-Xc", "CHECKPOINT", f"{login}@{host}/larkwire")
        os.sync()

    def sample_waits(self, work: Callable[[], list[str]]) -> Waits:
        counts: Counter[str] = Counter()
        busy = "SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity WHERE state = 'active'"
        with ThreadPoolExecutor() as pool:
            running = pool.submit(work)
            while not self.args.sqlite and not wait([running], timeout=2).done:
                counts.update(self.sql(f"{busy} AND application_name = 'larkwire'").split())
        return Waits(running.result(), dict(counts.most_common(6)))

    def costs(self, edges: list[Process], before: dict[str, float], payments: int) -> dict[str, float]:
        return {name: round((value - before[name]) / payments, 2) for name, value in self.counters(edges).items()}

    def counters(self, edges: list[Process]) -> dict[str, float]:
        counters = {"edge_cpu_us": sum(cpu_microseconds(str(edge.pid)) for edge in edges)}
        if self.args.sqlite:
            return counters | {"file_bytes": os.path.getsize(self.ledger)}
        primary = output(CLUSTER, self.folder, "primary")
        postmaster = (self.folder / f"node{primary}/disk/data/postmaster.pid").read_text().split()[0]
        family = [postmaster, *Path(f"/proc/{postmaster}/task/{postmaster}/children").read_text().split()]
        sender = self.sql("SELECT pid FROM pg_stat_replication WHERE sync_state = 'sync'")
        running, queued, _ = map(int, Path(f"/proc/{sender}/schedstat").read_text().split())
        return counters | {
            "primary_cpu_us": sum(map(cpu_microseconds, family)),
            # This one process wakes every commit's connection, so its time caps the rate.
            "sender_cpu_us": running / 1000,
            "sender_queued_us": queued / 1000,
            "wal_bytes": self.number("SELECT pg_current_wal_lsn() - '0/0'"),
            "commits": self.number("SELECT sum(sequence) FROM larkwire.sessions"),
            "expired": self.number("SELECT n_tup_del FROM pg_stat_user_tables WHERE relname = 'settled'"),
        }

    def start_edge(self, backend: str) -> Process:
        return self.serve("edge", "--listen", "127.0.0.1:0", "--backend", f"h2c://{backend}", "--workers", "1",
                          "--cert", self.folder / "cert.pem", "--key", self.folder / "key.pem",
                          "--ledger", self.ledger)  # fmt: skip

    def serve(self, *arguments: str | Path) -> Process:
        return self.spawn(self.args.larkwire, *arguments)

    def spawn(self, *command: str | Path) -> Process:
        env = os.environ | {"RUST_LOG": "error"}
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def sql(self, statement: str) -> str:
        superuser = self.ledger.replace("//larkwire:", "//postgres:")
        return output("psql", "-XAtqc", statement, f"{superuser}&target_session_attrs=read-write")

    def number(self, query: str) -> int:
        return int(self.sql(query))


def address(server: Process) -> str:
    found = re.search(r"127\.0\.0\.1:\d+", read_line(server))
    if not found:
        raise SystemExit("a server did not start")
    return found[0]


def read_line(process: Process) -> str:
    assert process.stdout
    return process.stdout.readline()


def tell(processes: list[Process]) -> None:
    for process in processes:
        print(file=process.stdin, flush=True)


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
