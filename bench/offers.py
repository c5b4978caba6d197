#!/usr/bin/env python3
"""Measures the offers of drivers who subscribe over `city`: through each fault, and 30,000 of them waiting at one edge.

Usage: bench/offers.py LARKWIRE OFFERS [CASE]... [--seed N] [--drivers N] [--max-silence SECONDS]
OFFERS is built by `cargo build --release -p larkwire-lab --example offers`. Every offer is checked.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from faults import free_address
from servers import make_certificate

RAMP, FAULT_AT, WINDOW = 6, 6, 15
CROWD_RAMP, CROWD_SECONDS = 40, 30


class Site:
    def __init__(self, args: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
        self.args, self.folder, self.stack = args, folder, stack
        make_certificate(folder, "localhost")
        self.backends = [free_address() for _ in range(2)]
        for backend in self.backends:
            self.serve(args.offers, "mailbox", backend)

    def start(self, *command: object) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            list(map(str, command)), cwd=self.folder, stdout=subprocess.PIPE, text=True, env={"RUST_LOG": "error"}
        )
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def serve(self, *command: object) -> subprocess.Popen[str]:
        process = self.start(*command)
        assert process.stdout and process.stdout.readline().startswith("listening")
        return process

    def edge(self, address: str, workers: int) -> subprocess.Popen[str]:
        backends = [f"{self.args.scheme}://{backend}" for backend in self.backends]
        config = self.folder / f"{address}.toml"
        config.write_text(
            f"listen = '{address}'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\nworkers = {workers}\n"
            f"memory_budget = '4GiB'\npool.api.backends = {backends}\n[[route]]\n"
        )
        return self.serve(self.args.larkwire, "edge", "--config", config, "--take-over")

    def drivers(self, edges: list[str], flags: str) -> subprocess.Popen[str]:
        common = (
            f"--edges {','.join(edges)} --ca cert.pem --seed {self.args.seed} --max-silence {self.args.max_silence}"
        )
        return self.start(self.args.offers, "drivers", *f"{common} {flags}".split(), *["--plain"] * self.args.plain)


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def reports_of(drivers: subprocess.Popen[str]) -> list[dict[str, Any]]:
    output = drivers.communicate()[0]
    assert drivers.returncode == 0, "an offer was wrong, repeated or out of order"
    return [json.loads(line) for line in output.splitlines()]


def summary(reports: list[dict[str, Any]], waits: list[float]) -> str:
    waits = sorted(waits)
    p50, p99 = (1000 * waits[len(waits) * rank // 100] for rank in (50, 99))
    lost, moved = sum(it["lost"] for it in reports), sum(it["connections"] > 1 for it in reports)
    return (
        f"{len(waits)} offers, {lost} lost; p50 {p50:.0f} ms, p99 {p99:.0f} ms, longest {1000 * waits[-1]:.0f} ms; "
        f"{moved} of {len(reports)} phones moved"
    )


def through(site: Site, fault: str) -> str:
    """Counts the offers that are made in the 15 s after the fault, to the drivers whom it has hit."""
    addresses = [free_address() for _ in range(3)]
    edges = [site.edge(address, 1) for address in addresses]
    epoch = time.time() + RAMP
    flags = f"--drivers {site.args.drivers or 1500} --epoch {epoch} --ramp {RAMP} --gap 15 --fault-at {FAULT_AT}"
    flags += f" --seconds {FAULT_AT + WINDOW}" + " --new-address" * (fault == "new-address")
    drivers = site.drivers(addresses, flags)
    sleep_until(epoch + FAULT_AT)
    if fault in ("kill", "freeze"):
        edges[0].send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
    elif fault == "take-over":
        site.edge(addresses[0], 1)
    reports = reports_of(drivers)
    hit = [it for it in reports if fault in ("quiet", "new-address") or it["edge"] == addresses[0]]
    return summary(reports, [wait for it in hit for made, wait in it["waits"] if made >= FAULT_AT])


def calm(site: Site) -> str:
    """Counts the phones that move in two minutes with no fault, if each also sends a request every 4 s."""
    addresses = [free_address() for _ in range(3)]
    for number, address in enumerate(addresses):
        site.edge(address, 1)
        if site.args.relayed:
            addresses[number] = free_address()
            site.serve(site.args.larkwire, "link", "--listen", addresses[number], "--to", address, "--link", "city")
    flags = f"--drivers {site.args.drivers or 300} --epoch {time.time() + RAMP} --ramp {RAMP} --gap 15 --fault-at 0"
    reports = reports_of(
        site.drivers(addresses, f"{flags} --seconds 120 --request-gap 4" + " --relayed" * site.args.relayed)
    )
    waits = [wait for it in reports for _, wait in it["waits"]]
    return (
        f"{summary(reports, waits)}, {sum(it['rescues'] > 0 for it in reports)} of them from an edge that seemed dead"
    )


def backlog(site: Site) -> str:
    """One command reads a long mailbox, with no link in between."""
    address, count = free_address(), 300_000
    site.edge(address, 1)
    url = f"https://localhost:{address.partition(':')[2]}/offers/1/0/1/{2 * count}"
    began = time.perf_counter()
    reader = site.start(site.args.larkwire, "request", url, "--ca", "cert.pem", "--subscribe")
    assert reader.stdout
    for number in range(count):
        assert reader.stdout.readline().startswith(f'{{"id": "{number}", ')
    took, used = time.perf_counter() - began, cpu_seconds(reader)
    return f"{count / took:.0f} events a second, at {1e6 * used / count:.1f} µs each, in {resident_kib(reader)} KiB"


def cpu_seconds(process: subprocess.Popen[str]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def resident_kib(process: subprocess.Popen[str]) -> int:
    return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") // 1024


def crowd(site: Site) -> str:
    """Each driver has an offer about every five minutes."""
    address, count = free_address(), site.args.drivers or 30_000
    edge = site.edge(address, site.args.workers)
    empty = resident_kib(edge)
    epoch = time.time() + CROWD_RAMP
    flags = f"--drivers {count} --threads 3 --epoch {epoch} --ramp {CROWD_RAMP} --gap 500 --fault-at 1"
    drivers = site.drivers([address], f"{flags} --seconds {CROWD_SECONDS + 1}")
    sleep_until(epoch)
    before = cpu_seconds(edge)
    sleep_until(epoch + CROWD_SECONDS)
    cores, each = (cpu_seconds(edge) - before) / CROWD_SECONDS, (resident_kib(edge) - empty) / count
    reports = reports_of(drivers)
    waits = [wait for it in reports for _, wait in it["waits"]]
    waiting = sum(it["edge"] is not None for it in reports)
    return f"{waiting} waiting on {cores:.2f} cores and {each:.1f} KiB each; {summary(reports, waits)}"


def main() -> None:
    faults = ("quiet", "kill", "freeze", "new-address", "take-over")
    cases: dict[str, Callable[[Site], str]] = {
        **{fault: partial(through, fault=fault) for fault in faults},
        "calm": calm,
        "backlog": backlog,
        "crowd": crowd,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkwire", type=lambda path: Path(path).resolve())
    parser.add_argument("offers", type=lambda path: Path(path).resolve())
    parser.add_argument("cases", nargs="*", default=list(cases), help=", ".join(cases))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--drivers", type=int)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--scheme", choices=("h2c", "http"), default="h2c")
    parser.add_argument("--max-silence", type=float, default=3)
    parser.add_argument("--plain", action="store_true", help="have the apps read and reopen their streams themselves")
    parser.add_argument("--relayed", action="store_true", help="in calm, put a `larkwire link` before each edge")
    args = parser.parse_args()
    for case in args.cases:
        if case not in cases:
            parser.error(f"there is no case {case}")
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            site = Site(args, Path(folder), stack)
            print(f"{case}: {cases[case](site)}", flush=True)


if __name__ == "__main__":
    main()
