#!/usr/bin/env python3
"""Runs whole trips on many machines against one ledger, and shows where the time goes.

    site    on each machine at once, with the same --start: an edge on a core of its own, its backend and its phones
    table   on one machine, with a copy of every FOLDER inside its own: prints the table

Phones reach their edge through the emulated link on loopback, so only the ledger's traffic crosses the network.
`bench/zones/zones.py ledger` starts a replicated ledger. The machines' clocks must agree.
"""

import argparse
import json
import os
import re
import socket
import statistics
import subprocess
import time
import urllib.error
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from cpus import Cpus
from rig import SOCKETS_A_THREAD, TILE_PREFIX, Report, Server, map_str, sample
from time_table import print_table
from trips import SETTLE_S, TRIPS

# The edges have this long to start before the phones do.
EDGES_START_S = 15
TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=["site", "table"])
    parser.add_argument("folder", type=Path)
    built = Path(__file__).resolve().parents[2] / "target/release/larkwire"
    parser.add_argument("--larkwire", type=Path, default=built, help="the edge")
    parser.add_argument("--lab", type=Path, help="the phones and the backend, if they are of another build")
    parser.add_argument("--tls", type=Path, help="a folder with cert.pem and key.pem, for the name localhost")
    parser.add_argument("--ledger", help="its URLs, as one word [default: a file in FOLDER]")
    parser.add_argument("--start", type=float, default=time.time(), metavar="UNIX_TIME")
    parser.add_argument("--phones", type=int, default=1_500)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--seed", type=int, default=1, help="another for each machine, and for each run on a ledger")
    args = parser.parse_args()
    if args.part == "table":
        print_table([json.loads(path.read_text()) for path in sorted(args.folder.glob("**/site.json"))])
        return
    args.folder.mkdir(parents=True, exist_ok=True)
    with ExitStack() as running:
        (args.folder / "site.json").write_text(json.dumps(site(args, running)))


def site(args: argparse.Namespace, running: ExitStack) -> Report:
    own, rest = Cpus.ours().set_aside(1)
    lab = args.lab or args.larkwire
    result: Report = {"seed": args.seed, "phones": args.phones, "seconds": args.seconds, "probe_s": probe()}

    def start(name: str, cpus: Cpus, *command: object) -> subprocess.Popen[str]:
        log = running.enter_context((args.folder / f"{name}.log").open("w"))
        env = os.environ | {"LARKWIRE_WITNESS": str(args.folder / "witnesses")}
        words = map_str(["taskset", "-c", cpus, *command])
        process = running.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log, text=True, env=env))
        running.callback(process.kill)
        return process

    def serve(name: str, cpus: Cpus, *command: object) -> Server:
        process = start(name, cpus, *command, "--listen", "127.0.0.1:0")
        addresses = re.findall(r"127\.0\.0\.1:\d+", process.stdout.readline() if process.stdout else "")
        if not addresses:
            raise SystemExit(f"the {name} did not start: see {args.folder}/{name}.log")
        return Server(process.pid, addresses[0], addresses[-1])

    result["ledger_round_trip_s"] = round_trip(args.ledger or "")
    backend = serve("backend", rest, lab, "backend", "--threads=1")
    sleep_until(args.start)
    flags = [f"--cert={args.tls}/cert.pem", f"--key={args.tls}/key.pem", f"--backend=http://{backend.address}"]
    flags += [f"--ledger={args.ledger or args.folder / 'ledger.db'}", "--admin=127.0.0.1:0", "--workers=1"]
    edge = serve("edge", own, args.larkwire, "edge", *flags, "--hedge", "--cache", TILE_PREFIX)
    while not is_ready(edge):
        time.sleep(0.02)
    result["ready_s"] = time.time() - args.start

    phones_start = args.start + EDGES_START_S
    sleep_until(phones_start)
    threads = len(rest)
    flags = [f"--edge={edge.address}", f"--ca={args.tls}/cert.pem", "--server-name=localhost", "--link=city"]
    flags += [f"--phones={args.phones}", f"--seconds={args.seconds}", f"--seed={args.seed}", "--client-keys=payments"]
    flags += [f"--threads={threads}", f"--sockets={SOCKETS_A_THREAD * threads}", "--json"]
    fleet = start("fleet", rest, lab, "fleet", *TRIPS, *flags)
    readings = []
    for at in (SETTLE_S, args.seconds):
        sleep_until(phones_start + at)
        others = {"phones": sample(fleet.pid).cpu_s, "backend": sample(backend.pid).cpu_s}
        readings.append({"wall": time.monotonic(), **others, **edge_seconds(edge, own)})
    result["used_s"] = {name: readings[1][name] - readings[0][name] for name in readings[0]}
    result["edge_mib"] = edge.sample().resident_kib / 1024
    result["report"] = json.loads(fleet.communicate()[0])
    result["dropped_packets"] = edge.dropped_packets()
    return result


def edge_seconds(edge: Server, cpus: Cpus) -> dict[str, Any]:
    """The kernel's counts of the edge's time, and of its core's."""
    stat = Path(f"/proc/{edge.pid}/stat").read_text().rpartition(")")[2].split()
    lines = Path("/proc/stat").read_text().splitlines()
    core = next(line.split() for line in lines if line.startswith(f"cpu{cpus} "))
    ticks = {"user": stat[11], "kernel": stat[12], "idle": core[4], "disk": core[5], "stolen": core[8]}
    ticks["interrupts"] = core[7]
    return {name: int(count) * TICK_S for name, count in ticks.items()}


def probe() -> float:
    """The least time of a fixed piece of work, which tells slow machines from fast ones."""

    def once() -> float:
        began = time.perf_counter()
        sorted(str(number * 7919 % 100_003) for number in range(200_000))
        return time.perf_counter() - began

    return min(once() for _ in range(5))


def round_trip(ledger: str) -> float:
    """The mean over the ledger's servers of the typical time to connect. A file has none."""

    def once(host: str, port: str) -> float:
        began = time.perf_counter()
        with socket.create_connection((host, int(port))):
            return time.perf_counter() - began

    servers = re.findall(r"[@,]([\w.-]+):(\d+)", ledger)
    return statistics.fmean([statistics.median(once(*server) for _ in range(3)) for server in servers] or [0])


def is_ready(edge: Server) -> bool:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{edge.admin}/ready"):
            return True
    except urllib.error.HTTPError:
        return False


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


if __name__ == "__main__":
    main()
