#!/usr/bin/env python3
"""Runs the target on one edge: 30,000 phones on whole trips over `city`, with real tiles, payments and subscriptions.

Most phones are light ones. The rest run the real client and give the waits, and so do the drivers who wait for offers.
Every answer and offer is checked. The edge has one CPU for each worker, and all else runs on the other CPUs.
OFFERS is built by `cargo build --release -p larkwire-lab --example offers`.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from rig import TILE_PREFIX, Report, Sample, Server, map_str, sample, self_signed
from table import lost, row, waits
from trips import SETTLE_S, TRIPS, answers

# A thread of real phones, or of light ones, is then about two thirds busy.
REAL_PHONES_A_THREAD, LIGHT_PHONES_A_THREAD = 700, 1700
EDGE = """
listen = "127.0.0.1:0"
cert = "cert.pem"
key = "key.pem"
ledger = "ledger.db"
workers = {workers}
cache_budget = "{cache_mib}MiB"
pool.api.backends = ["http://{api}"]
pool.offers.backends = ["h2c://{mailbox}"]
[[route]]
path = "{tiles}"
pool = "api"
cache = true
hedge = true
[[route]]
path = "/offers"
pool = "offers"
[[route]]
pool = "api"
hedge = true
"""

Process = subprocess.Popen[str]


class Run:
    """One edge and its crowd."""

    def __init__(self, args: argparse.Namespace, folder: Path, stack: ExitStack, workers: int) -> None:
        self.args, self.folder, self.stack = args, folder, stack
        cpus = sorted(os.sched_getaffinity(0))
        self.rest = cpus[workers:]
        self_signed(folder, "localhost")
        self.backend = self.serve(self.rest, args.lab, "backend", "--threads", 4, "--listen", "127.0.0.1:0")
        mailbox = self.serve(self.rest, args.offers, "mailbox", "127.0.0.1:0")
        places = {"api": self.backend.address, "mailbox": mailbox.address, "tiles": TILE_PREFIX}
        (folder / "edge.toml").write_text(EDGE.format(workers=workers, cache_mib=args.cache_mib, **places))
        self.edge = self.serve(cpus[:workers], args.edge or args.lab, "edge", "--config", "edge.toml")

    def start(self, cpus: list[int], *command: object, output: str | None = None) -> Process:
        # Huge pages that are never given back make the phones' cache misses cheaper. The edge runs as anywhere.
        pages = {} if command[1] == "edge" else {"MIMALLOC_ALLOW_THP": "2", "MIMALLOC_PURGE_DELAY": "-1"}
        env = {"RUST_LOG": "warn", "LARKWIRE_WITNESS": str(self.folder / "witness"), **pages, **os.environ}
        stdout = self.stack.enter_context((self.folder / output).open("w")) if output else subprocess.PIPE
        words = map_str(["taskset", "-c", ",".join(map(str, cpus)), *command])
        process = self.stack.enter_context(subprocess.Popen(words, cwd=self.folder, stdout=stdout, text=True, env=env))
        self.stack.callback(process.kill)
        return process

    def serve(self, cpus: list[int], *command: object) -> Server:
        process = self.start(cpus, *command)
        addresses = re.findall(r"127\.0\.0\.1:\d+", process.stdout.readline() if process.stdout else "")
        if not addresses:
            raise RuntimeError(f"{command[1]} did not start")
        return Server(process.pid, addresses[0], addresses[-1])

    def fleet(self, name: str, phones: int, threads: int, seed: int, *flags: str) -> Process:
        target = ["--edge", self.edge.address, "--ca", "cert.pem", "--server-name", "localhost", "--json"]
        size = ["--phones", phones, "--threads", threads, "--seconds", SETTLE_S + self.args.seconds + 1]
        link = ["--link", "city", "--seed", seed, "--sockets", 16 * threads]
        return self.start(self.rest, self.args.lab, "fleet", *target, *TRIPS, *size, *link, *flags, output=name)

    def drivers(self, count: int) -> Process:
        target = ["--edges", self.edge.address, "--ca", "cert.pem", "--drivers", count, "--threads", 1]
        times = ["--epoch", time.time() + SETTLE_S, "--ramp", SETTLE_S, "--seconds", self.args.seconds]
        return self.start(
            self.rest, self.args.offers, "drivers", *target, *times, "--gap", 120, "--fault-at", 0, output="drivers"
        )

    def report(self, name: str) -> Report:
        report: Report = json.loads((self.folder / name).read_text())
        if report["wrong"]:
            raise RuntimeError(f"{report['wrong']} answers were wrong")
        for reason, count in report["failures"].items():
            print(f"{name} phones: {count} failed: {reason}")
        return report

    def offers(self) -> str:
        drivers = [json.loads(line) for line in (self.folder / "drivers").read_text().splitlines()]
        waited = sorted(wait for driver in drivers for _, wait in driver["waits"]) or [0]
        return f"{1000 * waited[len(waited) * 99 // 100]:.0f}; {sum(driver['lost'] for driver in drivers)}"


def kernel_seconds(pid: int) -> float:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[12]) / os.sysconf("SC_CLK_TCK")


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def full_sockets() -> int:
    """How many packets have found any UDP socket full."""
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    return int(counts[names.index("RcvbufErrors")])


def threads_for(phones: int, each: int) -> int:
    return max(1, -(-phones // each))


def measure(run: Run, workers: int, phones: int) -> None:
    args = run.args
    real = min(args.real or max(300, phones // 15), phones)
    dropped = full_sockets()
    crowd = {"real": run.fleet("real", real, threads_for(real, REAL_PHONES_A_THREAD), args.seed)}
    if light := phones - real:
        threads = min(threads_for(light, LIGHT_PHONES_A_THREAD), len(run.rest))
        crowd["light"] = run.fleet("light", light, threads, args.seed + 1, "--light")
    drivers = run.drivers(max(1, phones // 10))
    time.sleep(SETTLE_S)

    pids = [run.edge.pid, run.backend.pid, *(process.pid for process in crowd.values())]
    before, kernel, stolen = list(map(sample, pids)), kernel_seconds(run.edge.pid), stolen_seconds()
    if args.perf:
        perf = run.start(run.rest, "perf", "record", "-q", "-F", 500, "-o", args.perf, "-p", run.edge.pid)
        run.stack.callback(perf.wait)
        run.stack.callback(perf.send_signal, signal.SIGINT)
    watch(run.edge, before[0], args.seconds, args.every)
    after = list(map(sample, pids))
    kernel, stolen = kernel_seconds(run.edge.pid) - kernel, stolen_seconds() - stolen
    for process in crowd.values():
        process.wait()
    if drivers.wait():
        raise RuntimeError("an offer was wrong, repeated or out of order")

    reports = [run.report(name) for name in crowd]
    rate = sum(answers(report, args.seconds) for report in reports) / args.seconds
    edge, *others = (end.cores_since(start) for start, end in zip(before, after, strict=True))
    late = sum(it["counters"].get(name, 0) for it in reports for name in ("requests_started_late", "packets_sent_late"))
    row(
        *(workers, phones, f"{rate:.0f}", f"{edge:.2f}", f"{1e6 * edge / rate:.0f}"),
        *(f"{kernel / args.seconds / edge:.0%}", after[0].resident_kib // 1024),
        *(waits(reports[0], "interactive"), waits(reports[0], "tile"), run.offers(), sum(map(lost, reports))),
        *("/".join(f"{each:.1f}" for each in others), late, full_sockets() - dropped, f"{stolen / args.seconds:.1f}"),
    )


def watch(edge: Server, first: Sample, seconds: int, every: int | None) -> None:
    """Waits, and meanwhile prints what the edge uses."""
    last = first
    for at in range(every, seconds + 1, every) if every else ():
        time.sleep(max(0, first.at + at - time.monotonic()))
        now = edge.sample()
        print(f"{at} s: {now.cores_since(last):.2f} cores, {now.resident_kib // 1024} MiB", flush=True)
        last = now
    time.sleep(max(0, first.at + seconds - time.monotonic()))


def main() -> None:
    def program(path: str) -> Path:
        return Path(path).resolve()

    def size(text: str) -> tuple[int, int]:
        workers, _, phones = text.partition(":")
        return int(workers), int(phones)

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("lab", type=program, help="`larkwire`, for the phones and the backend")
    parser.add_argument("offers", type=program)
    parser.add_argument("sizes", nargs="*", type=size, default=[(14, 30_000)], metavar="WORKERS:PHONES")
    parser.add_argument("--edge", type=program, help="another build of the edge")
    parser.add_argument("--real", type=int, help="how many phones run the real client [default: one in 15]")
    parser.add_argument("--seconds", type=int, default=40, help="how long to measure, once all phones have launched")
    parser.add_argument("--every", type=int, metavar="SECONDS", help="print the edge's CPU and memory this often")
    parser.add_argument("--cache-mib", type=int, default=4096)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--perf", type=program, help="profile the edge into this file")
    args = parser.parse_args()
    row(
        *("Workers", "Phones", "Answers a second", "Cores", "µs an answer", "In the kernel", "MiB"),
        *("Small, ms", "Tiles, ms", "Offers' p99, ms; lost", "Failed"),
        *("Cores of backend/real/light", "Late", "Found a socket full", "Cores stolen"),
    )
    for workers, phones in args.sizes:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            measure(Run(args, Path(folder), stack, workers), workers, phones)


if __name__ == "__main__":
    main()
