#!/usr/bin/env python3
"""A city's ten edges on whole trips, under each design of its cache, side by side. Every body is checked.

    apart    each edge has a cache of its own
    shield   the same, with one more edge before the origin
    shared   `share_cache = true`
    one      one edge with ten times the cache, which is the best that sharing could do
    killed   `shared`, where one edge is killed two thirds of the way through
    frozen   the same with SIGSTOP
    spared   the same with no fault

In the last three, phones start at the other nine. The waits after the fault leave out those that have moved to
that edge, and so show only the loss of an owner.
Run it in a network namespace of its own, since it uses fixed loopback addresses.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import re
import resource
import signal
import socket
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Thread

from rig import SERVER_NAME, TILE_PREFIX, WARM_UP_S, Server, map_str, self_signed
from table import lost, row, wait
from trips import TRIPS

DESIGNS = ["apart", "shield", "shared", "one", "killed", "frozen", "spared"]
FAULTS = {"killed": signal.SIGKILL, "frozen": signal.SIGSTOP, "spared": 0}
PORT, ADMIN_PORT, ORIGIN_PORT, BACKEND_PORT = 4433, 9090, 8080, 8081
# The waits after a fault are those of the tiles that are due within this time.
FAULT_WINDOW_S = 10
BUILT = Path(__file__).resolve().parents[2] / "target/release/larkwire"


@dataclass
class Programs:
    """Starts processes that end with its stack. The folder has the certificate."""

    larkwire: Path
    folder: Path
    running: ExitStack

    def start(self, *words: object, stdout: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        env = {"RUST_LOG": "error", "LARKWIRE_WITNESS": str(self.folder), "TOKIO_WORKER_THREADS": "1", **os.environ}
        process = subprocess.Popen(map_str([self.larkwire, *words]), stdout=stdout, env=env)
        self.running.enter_context(process)
        self.running.callback(process.kill)
        return process

    def edge(self, host: str, settings: str, workers: int = 1) -> Server:
        file = self.folder / f"{host}.toml"
        top = f"listen = '{host}:{PORT}'\nadmin = '{host}:{ADMIN_PORT}'\nworkers = {workers}\nledger = '{host}.db'"
        file.write_text(f"{top}\ncert = 'cert.pem'\nkey = 'key.pem'\n{settings}")
        return Server(self.start("edge", "--config", file).pid, f"{host}:{PORT}", f"{host}:{ADMIN_PORT}")


class Origin:
    """Counts the fetches of each tile, and passes them on to the backend after a delay."""

    def __init__(self, host: str, delay_s: float) -> None:
        self.host, self.delay_s = host, delay_s
        self.fetches: Counter[bytes] = Counter()
        Thread(target=asyncio.run, args=[self.serve()], daemon=True).start()

    async def serve(self) -> None:
        # Its tasks are left pending when the run ends.
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        await (await asyncio.start_server(self.relay, self.host, ORIGIN_PORT, backlog=4096)).serve_forever()

    async def relay(self, edge: asyncio.StreamReader, to_edge: asyncio.StreamWriter) -> None:
        async def pass_back() -> None:
            with suppress(OSError):
                while data := await backend.read(1 << 20):
                    to_edge.write(data)
            to_edge.close()

        backend, to_backend = await asyncio.open_connection(self.host, BACKEND_PORT, limit=1 << 20)
        passing = asyncio.create_task(pass_back())
        with suppress(OSError, asyncio.IncompleteReadError):
            while head := await edge.readuntil(b"\r\n\r\n"):
                if head.startswith(b"GET "):
                    self.fetches[head.split()[1]] += 1
                    await asyncio.sleep(self.delay_s)
                to_backend.write(head)
        to_backend.close()
        await passing


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("designs", nargs="+", choices=DESIGNS)
    parser.add_argument("--larkwire", type=Path, default=BUILT)
    parser.add_argument("--edges", type=int, default=10)
    parser.add_argument("--cache-mib", type=int, default=1024, help="for each edge. The whole map has about 1,600")
    parser.add_argument("--phones", type=int, default=1000)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--link", default="city", help="or none")
    parser.add_argument("--origin-ms", type=float, default=30, help="how far away the origin is")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ProcessPoolExecutor(len(args.designs), multiprocessing.get_context("spawn")) as pool:
        runs = [pool.submit(run, args, design, number) for number, design in enumerate(args.designs, 1)]
        loads = "tiles", "distinct", "fetches", "over distinct", "hits in the last third"
        costs = "edges' µs an answer", "kB a tile between edges"
        row("design", *loads, *costs, "failed tiles/all", "tile p50/p99", "the same after the fault")
        for each in runs:
            row(*each.result())


def run(args: argparse.Namespace, design: str, number: int) -> list[object]:
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as running:
        programs = Programs(args.larkwire.absolute(), Path(scratch), running)
        subnet = f"127.0.{number}"
        identity = self_signed(programs.folder)
        programs.start("backend", "--listen", f"{subnet}.250:{BACKEND_PORT}", "--threads", 1)
        await_port(f"{subnet}.250:{BACKEND_PORT}")
        origin = Origin(f"{subnet}.250", args.origin_ms / 1000)
        await_port(f"{origin.host}:{ORIGIN_PORT}")
        edges, others = start_edges(programs, args, design, subnet)

        waits = programs.folder / "waits.csv"
        flags = [*TRIPS, "--phones", args.phones, "--seconds", args.seconds, "--seed", args.seed, "--threads", 2]
        flags += ["--edge", ",".join(edge.address for edge in edges), "--ca", identity.root, "--sockets", 64]
        flags += ["--server-name", SERVER_NAME, "--json", "--waits", waits, "--all-waits"]
        flags += [] if args.link == "none" else ["--link", args.link]
        phones = programs.start("fleet", *flags, stdout=subprocess.PIPE)
        time.sleep(WARM_UP_S + args.seconds * 2 / 3)
        asked_earlier, fetched_earlier = asked(edges), origin.fetches.total()
        fault_ms = time.time() * 1000
        struck = others.pop() if design in FAULTS else None
        if struck:
            os.kill(struck.pid, FAULTS[design])
        report = json.loads(phones.communicate()[0])
        if report["wrong"]:
            raise RuntimeError(f"{design}: {report['wrong']} answers were wrong")

        tiles, distinct, fetches = asked(edges), len(origin.fetches), origin.fetches.total()
        hits = 1 - (fetches - fetched_earlier) / (tiles - asked_earlier)
        micros = sum(edge.sample().cpu_s for edge in edges + others) * 1e6 / sum(report["answers"])
        rows = [line.split(",") for line in waits.read_text().splitlines()]
        rows = [it for it in rows if it[2] == "tile" and not (struck and struck.address in it[4:])]
        times = [(float(it[0]), float(it[1])) for it in rows]
        after = [ms for due, ms in times if 0 <= due - fault_ms < FAULT_WINDOW_S * 1000]
        loads = tiles, distinct, fetches, f"{fetches / distinct:.3f}", f"{hits:.1%}"
        costs = f"{micros:.0f}", f"{bytes_between_edges(subnet) / 1e3 / tiles:.1f}"
        failed = f"{report['tile_ms']['unanswered']}/{lost(report)}"
        return [design, *loads, *costs, failed, spread([ms for _, ms in times]), spread(after)]


def start_edges(
    programs: Programs, args: argparse.Namespace, design: str, subnet: str
) -> tuple[list[Server], list[Server]]:
    """Gives those that phones use, and any other."""

    def settings(cache_mib: int, tiles: str = f"backends = ['http://{subnet}.250:{ORIGIN_PORT}']") -> str:
        pools = f"[pool.api]\nbackends = ['http://{subnet}.250:{BACKEND_PORT}']\n[pool.tiles]\n{tiles}"
        routes = f"[[route]]\npool = 'api'\n[[route]]\npath = '{TILE_PREFIX}'\npool = 'tiles'\ncache = true"
        return f"cache_budget = '{cache_mib}MiB'\n{pools}\n{routes}\n"

    hosts = [f"{subnet}.{edge}" for edge in range(1, args.edges + 1)]
    others = []
    if design == "one":
        edges = [programs.edge(hosts[0], settings(args.cache_mib * args.edges), workers=2)]
    elif design == "apart":
        edges = [programs.edge(host, settings(args.cache_mib)) for host in hosts]
    elif design == "shield":
        others = [programs.edge(f"{subnet}.200", settings(args.cache_mib))]
        await_port(others[0].admin)
        shield = f"backends = ['h2://{others[0].address}']\nca = 'cert.pem'\nserver_name = '{SERVER_NAME}'"
        edges = [programs.edge(host, settings(args.cache_mib, shield)) for host in hosts]
    else:
        (programs.folder / "edges").write_text("".join(f"{host}:{PORT} oslo\n" for host in hosts))
        (programs.folder / "purges").touch()
        sharing = "share_cache = true\npurge_list = 'purges'\ndirectory = 'edges'\n"
        edges = [programs.edge(host, sharing + settings(args.cache_mib)) for host in hosts]
        others = [edges.pop()] if design in FAULTS else []
    for edge in edges + others:
        await_port(edge.admin)
    return edges, others


def await_port(address: str) -> None:
    host, _, port = address.rpartition(":")
    limit = time.monotonic() + 120
    while time.monotonic() < limit:
        with suppress(OSError), socket.create_connection((host, int(port)), 5):
            return
        time.sleep(0.05)
    raise TimeoutError(f"nothing listens on {address}")


def asked(edges: list[Server]) -> int:
    return int(sum(edge.metric("larkwire_cache_requests_total") for edge in edges))


def bytes_between_edges(subnet: str) -> int:
    """On the connections that are still open, which under load are all that there were."""
    table = subprocess.check_output(["ss", "-tinH", "dst", f"{subnet}.0/24", "dport", f":{PORT}"], text=True)
    return sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", table)))


def spread(waits: list[float]) -> str:
    waits = sorted(waits)
    return "/".join(wait(waits[int(len(waits) * share)]) for share in (0.5, 0.99))


if __name__ == "__main__":
    main()
