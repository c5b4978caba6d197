#!/usr/bin/env python3
"""Measures what phones see when a backend freezes, fails or restarts. It prints one JSON line for each case.

It needs openssl, and for some cases node, gunicorn and uvicorn. `cut-off` changes the loopback device's queue, so
it runs only in a network namespace of its own: start it as `unshare --net --map-root-user run.py ...`.
"""

import argparse
import json
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from itertools import chain
from pathlib import Path
from typing import Any

HERE = Path(__file__).parent
Json = dict[str, Any]
Process = subprocess.Popen[str]
# The fleet's phones connect for this long before its workload starts.
WARM_UP_S = 5
COLD_S = 2
SERVERS = {
    "node": "node {here}/app.js {port} {keys}",
    "node-tls": "node {here}/app.js {port} {keys} {cert} {key}",
    "gunicorn": "gunicorn --chdir {here} --bind 127.0.0.1:{port} --workers 4 app:wsgi",
    "gunicorn-threads": "gunicorn --chdir {here} --bind 127.0.0.1:{port} --workers 4 --threads 4 app:wsgi",
    "uvicorn": "uvicorn --app-dir {here} --port {port} --lifespan off --no-access-log app:asgi",
}


class Site:
    """An edge, its backends and a fleet, which all end with `stack`."""

    def __init__(self, stack: ExitStack, program: str, workers: int, rules: str) -> None:
        self.stack, self.program, self.workers, self.rules = stack, program, workers, rules
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.cert, self.key, self.keys = (self.folder / name for name in ["cert.pem", "key.pem", "keys"])
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=api.test"
        names = ["-addext", "subjectAltName=DNS:api.test", "-keyout", str(self.key), "-out", str(self.cert)]
        subprocess.run(make.split() + names, check=True, capture_output=True)

    def spawn(self, *command: object) -> Process:
        env = os.environ | {"RUST_LOG": "off", "KEYS": str(self.keys), "PYTHONDONTWRITEBYTECODE": "1"}
        words = list(map(str, command))
        process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, env=env)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def write_workload(self, requests: Iterator[Json]) -> None:
        lines = [json.dumps(request) for request in sorted(requests, key=lambda request: request["at_ms"])]
        (self.folder / "workload").write_text("\n".join(lines))

    def demo_backend(self) -> tuple[Process, int]:
        process = self.spawn(self.program, "backend", "--listen=127.0.0.1:0", f"--workload={self.folder}/workload")
        return process, ports_of(process)[0]

    def app(self, server: str, port: int) -> Process:
        files = {"keys": self.keys, "cert": self.cert, "key": self.key}
        process = self.spawn(*SERVERS[server].format(here=HERE, port=port, **files).split())
        while process.poll() is None:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", port)) == 0:
                    return process
            time.sleep(0.02)
        raise SystemExit(f"{server} did not start")

    def run(self, ports: list[int], tls: bool, link: list[str], meanwhile: Callable[[], object]) -> Json:
        """Plays the workload, and calls `meanwhile` as it starts."""
        urls = [f"{'https' if tls else 'http'}://127.0.0.1:{port}" for port in ports]
        (self.folder / "edge.toml").write_text(
            f"listen = '127.0.0.1:0'\ncert = 'cert.pem'\nkey = 'key.pem'\nledger = 'ledger.db'\n"
            f"workers = {self.workers}\n[[route]]\n{self.rules}\n[pool.api]\nbackends = {urls}\n"
            + ("ca = 'cert.pem'\nserver_name = 'api.test'" if tls else "")
        )
        port, admin = ports_of(self.spawn(self.program, "edge", "--config", self.folder / "edge.toml"))
        target = [f"--edge=127.0.0.1:{port}", f"--ca={self.cert}", "--server-name=api.test", "--threads=4"]
        fleet = self.spawn(self.program, "fleet", *target, f"--workload={self.folder}/workload", "--json", *link)
        time.sleep(WARM_UP_S)
        meanwhile()
        report = json.loads(fleet.communicate()[0])
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{admin}/metrics").read().decode()
        counters = {"in_doubt": "payments_left_in_doubt", "hedges": "backend_hedges"}
        totals = {
            name: sum(map(int, re.findall(rf"^larkwire_{counter}_total\S* (\d+)", metrics, re.MULTILINE)))
            for name, counter in counters.items()
        }
        waits = {name: round(report["interactive_ms"][name]) for name in ["p50", "p99", "max"]}
        if report["other_ms"]["count"]:
            waits |= {f"others_{name}": round(report["other_ms"][name]) for name in ["p99", "max"]}
        return {name: report[name] for name in ["requests", "failed", "wrong"]} | waits | totals


def ports_of(server: Process) -> list[int]:
    assert server.stdout
    return list(map(int, re.findall(r":(\d+)", server.stdout.readline())))


def request(phone: int, at_ms: float, method: str, path: str, kind: str, **rest: object) -> Json:
    sizes: Json = {"request_bytes": 0 if method == "GET" else 200, "response_bytes": 0, "headers": []}
    return {"phone": phone, "at_ms": int(at_ms), "method": method, "path": path, "class": kind} | sizes | rest


def riders(seconds: int, measured: range) -> Iterator[Json]:
    """60 phones. Each pans a map every 5 s, and each second reads its ride and updates its position."""
    for phone in range(60):
        for at in range(random.randrange(5000), seconds * 1000, 5000):
            for tile in range(30):
                bulk = [["priority", "u=5, i"]]
                yield request(phone, at, "GET", f"/tiles/{at}/{tile}", "tile", response_bytes=6000, headers=bulk)
        for turn, at in enumerate(range(random.randrange(500), seconds * 1000, 500)):
            kind = "ride" if at in measured else "other"
            yield request(phone, at, ["GET", "PUT"][turn % 2], f"/rides/{phone}", kind, response_bytes=300)


def payments(rate: int, seconds: int) -> Iterator[Json]:
    for n in range(rate * seconds):
        fields = [["idempotency-key", f"the-key-of-payment-{n}"], ["authorization", "Bearer ann"]]
        yield request(n % 200, n * 1000 / rate, "POST", f"/rides/{n}/pay", "payment", headers=fields)


def rides(method: str, rate: int, seconds: int) -> Iterator[Json]:
    """Those of the first seconds meet a cold backend with no connections, and are reported apart."""
    for n in range(rate * seconds):
        kind = "other" if n < COLD_S * rate else "ride"
        yield request(n % 200, n * 1000 / rate, method, f"/rides/{n % 200}", kind)


def lose_one_of_two(site: Site, fault: str) -> Json:
    """One backend is out from 10 s to 25 s. Rides that start within 5 s of that are measured."""
    site.write_workload(riders(20, range(10_000, 15_000)))
    (victim, port), (_, other) = site.demo_backend(), site.demo_backend()
    if fault == "cut-off" and socket.if_nameindex() != [(1, "lo")]:
        raise SystemExit("cut-off needs a network namespace of its own")

    def strike() -> None:
        time.sleep(10)
        with ExitStack() as undo:
            if fault == "paused":
                victim.send_signal(signal.SIGSTOP)
                undo.callback(victim.send_signal, signal.SIGCONT)
            elif fault == "cut-off":
                shell(
                    "tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 1mbit"
                )
                undo.callback(shell, "tc qdisc del dev lo root")
                shell("tc qdisc add dev lo parent 1:1 pfifo limit 0")
                for end in ["sport", "dport"]:
                    shell(f"tc filter add dev lo parent 1: u32 match ip {end} {port} 0xffff flowid 1:1")
            time.sleep(15)

    return site.run([port, other], False, ["--link=city"], strike)


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def one_of_three_fails(site: Site) -> Json:
    """500 requests a second, half of them POSTs. Healthy backends take 20 ms. One answers 503 from 3 s on."""
    methods = ["GET", "POST"]
    site.write_workload(request(n % 100, n * 2, random.choice(methods), "/quote", "ride") for n in range(10_000))
    ports = [free_port() for _ in range(3)]
    apps = [site.app("node", port) for port in ports]

    def strike() -> None:
        time.sleep(3)
        apps[0].send_signal(signal.SIGUSR2)

    report = site.run(ports, False, [], strike)
    refused = list(map(int, site.keys.read_text().split()))
    return report | {"503s": len(refused), "percent_503_after_2_s": sum(ms > 2000 for ms in refused) / 7500 * 100}


def load(site: Site, server: str, requests: Iterator[Json], backends: int, restarts: int = 0) -> Json:
    """The first two backends restart in turn, by SIGTERM, 3 s apart."""
    site.write_workload(requests)
    ports = [free_port() for _ in range(backends)]
    apps = [site.app(server, port) for port in ports]

    def restart() -> None:
        for turn in range(restarts):
            time.sleep(3)
            apps[turn % 2].terminate()
            apps[turn % 2].wait()
            apps[turn % 2] = site.app(server, ports[turn % 2])

    report = site.run(ports, server.endswith("tls"), [], restart)
    runs = Counter(site.keys.read_text().split())
    return report | {"ran": len(runs), "ran_twice": sum(count > 1 for count in runs.values())}


def free_port() -> int:
    """One below the range of outgoing connections, which might take it during a restart."""
    while True:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port := random.randrange(20_000, 30_000))) != 0:
                return port


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the larkwire command")
    cases = "healthy, paused, cut-off, failing, or KIND:SERVER, where KIND is restart, rate, reads, writes or reload,"
    cases += " and SERVER is " + ", ".join(SERVERS)
    parser.add_argument("cases", nargs="+", help=cases)
    parser.add_argument("--workers", type=int, default=4, help="the edge's")
    parser.add_argument("--reads-body-first", action="store_true", help="set the route's backend_reads_body_first")
    args = parser.parse_args()
    rules = "require_key = false\nhedge = true" + "\nbackend_reads_body_first = true" * args.reads_body_first
    if socket.if_nameindex() == [(1, "lo")]:
        shell("ip link set lo up")
    for case in args.cases:
        with ExitStack() as stack:
            site = Site(stack, args.program, args.workers, rules)
            match case.split(":"):
                case ["healthy" | "paused" | "cut-off"]:
                    report = lose_one_of_two(site, case)
                case ["failing"]:
                    report = one_of_three_fails(site)
                case ["restart", server]:
                    report = load(site, server, payments(1000, 40), backends=2, restarts=10)
                case ["rate", server]:
                    report = load(site, server, payments(4000, 10), backends=4)
                case ["reads" | "writes" as kind, server]:
                    report = load(site, server, rides("GET" if kind == "reads" else "PUT", 3000, 10), backends=1)
                case ["reload", server]:
                    mixed = chain(rides("PUT", 600, 34), payments(200, 34))
                    report = load(site, server, mixed, backends=2, restarts=10)
                case _:
                    parser.error(f"a case is {cases}")
        print(json.dumps({"case": case} | report), flush=True)


if __name__ == "__main__":
    main()
