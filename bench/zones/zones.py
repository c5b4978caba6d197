#!/usr/bin/env python3
"""Loses a zone under a whole fleet's payments, on separate machines whose clocks agree.

Machines take turns among zones 0, 1 and 2, in the order of their lists. Give every part the same flags, as from @FILE,
and the same LARKWIRE_CLUSTER_PASSWORD.

    ledger    on each of --ledger-hosts at once: runs its node of three shards, and their gatherers
    edges     on each of --edge-hosts: runs its share of the edges, and a backend
    phones    on each of --phone-hosts at once: pays, and then sends every payment again.
              Meanwhile cut a zone off, or cut its power and later start its parts again
    check     on one machine, with a copy of every machine's FOLDER inside its own: judges the run as a drill's

Keep FOLDER on a disk that a power cut does not touch, and --data on one that it does.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
ZONES = 3
EDGES_PER_CITY = 10
FIRST_EDGE_PORT = 4000
BACKEND_PORT = 8080
FIRST_GATHERER_PORT = 14432
FIRST_SHARD_PORT = 15432
# Processes of phones end this far apart, so that they do not all send their payments again at once.
STAGGER_S = 2
CALM_MS = 15_000
SLOW_MS = 1_500

Process = subprocess.Popen[bytes]


@dataclass(frozen=True)
class Blow:
    name: str
    # With none, it struck the whole ledger and no edge.
    zone: int | None
    struck_ms: int

    @staticmethod
    def parse(text: str) -> "Blow":
        name, zone, seconds = text.split(",")
        return Blow(name, None if zone == "ledger" else int(zone), int(float(seconds) * 1000))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, fromfile_prefix_chars="@"
    )
    parts = {part.__name__: part for part in (ledger, edges, phones, check)}
    parser.add_argument("part", choices=parts)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--host", metavar="IP", help="this machine's")
    for kind in ("ledger", "edge", "phone"):
        parser.add_argument(f"--{kind}-hosts", type=lambda text: text.split(","), required=True, metavar="IP,...")
    parser.add_argument("--larkwire", type=Path, default=ROOT / "target/release/larkwire")
    parser.add_argument("--tls", type=Path, help="a folder with cert.pem and key.pem, for the name localhost")
    parser.add_argument("--data", type=Path, help="the folder for a ledger node")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a PostgreSQL setting")
    parser.add_argument("--cities", type=int, default=40, help=f"each has {EDGES_PER_CITY} edges")
    parser.add_argument("--phones", type=int, default=21_000)
    parser.add_argument("--processes", type=int, default=21, help="of phones. In the first, apps choose their own keys")
    parser.add_argument("--payment-gap-ms", type=int, default=2_000)
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1, help="take a new one for each run on a ledger")
    parser.add_argument(
        "--blow",
        type=Blow.parse,
        action="append",
        metavar="NAME,ZONE,UNIX_TIME",
        help="for `check`: each fault, in order. ZONE may be `ledger`, for all three of its nodes",
    )
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    parts[args.part](args)


def ledger(args: argparse.Namespace) -> None:
    node = args.ledger_hosts.index(args.host)
    launcher = [ROOT / "crates/ledger/cluster/cluster", args.data]
    if args.data.exists():
        subprocess.run([*launcher, "start", str(node)], check=True)
    else:
        flags = [f"--hosts={','.join(args.ledger_hosts)}", f"--node={node}", "--zones=zone0,zone1,zone2"]
        subprocess.run([*launcher, "up", *flags, *(f"--set={setting}" for setting in args.set)], check=True)
        if node == 0:
            subprocess.run([args.larkwire, "ledger", "init", f"--ledger={ledger_urls(args)}"], check=True)
    gatherers = []
    for shard in range(ZONES):
        flags = [f"--ledger={shard_url([args.host], shard)}", f"--listen={args.host}:{FIRST_GATHERER_PORT + shard}"]
        gatherers.append(start(args, f"gatherer{shard}", ["ledger", "gather", *flags]))
    record_usage(args, gatherers)


def edges(args: argparse.Namespace) -> None:
    began_ms = now_ms()
    directory = args.folder / "edges.txt"
    lines = (f"{at} city{index // EDGES_PER_CITY} zone{zone_of(args, at)}\n" for index, at in enumerate(sites(args)))
    directory.write_text("".join(lines))
    backend = f"{args.host}:{BACKEND_PORT}"
    flags = [f"--listen={backend}", "--payment-ms=100", f"--history={args.folder}/backend-{began_ms}.jsonl"]
    start(args, "backend", ["backend", "--plain", "--threads=1", *flags])
    flags = [f"--backend=http://{backend}", f"--directory={directory}", f"--ledger={ledger_urls(args)}"]
    flags += [f"--cert={args.tls}/cert.pem", f"--key={args.tls}/key.pem", "--workers=1"]
    own = [address for address in sites(args) if address.startswith(f"{args.host}:")]
    running = {address: start(args, f"edge-{address}", ["edge", f"--listen={address}", *flags]) for address in own}
    with (args.folder / "starts.csv").open("a") as starts:
        csv.writer(starts).writerows((began_ms, address, process.pid) for address, process in running.items())
    record_usage(args, list(running.values()))


def phones(args: argparse.Namespace) -> None:
    (args.folder / "map.json").write_text(json.dumps(city_map(args)))
    fleets = []
    for share in range(args.phone_hosts.index(args.host), args.processes, len(args.phone_hosts)):
        flags = {
            "map": args.folder / "map.json",
            "ca": args.tls / "cert.pem",
            "server-name": "localhost",
            "link": "city",
            "seed": args.seed,
            "phones": args.phones,
            "share": f"{share + 1}/{args.processes}",
            "threads": 1,
            "sockets": 128,
            "warm-up-seconds": 20,
            "seconds": args.seconds + STAGGER_S * share,
            "rate-percent": 5,
            "tiles-kept-percent": 0,
            "payment-gap-ms": args.payment_gap_ms,
            "history": args.folder / f"phones{share}.jsonl",
            "waits": args.folder / f"waits-{'drawn' if share else 'own'}{share}.csv",
        }
        command = ["fleet", "--audit", *(f"--{name}={value}" for name, value in flags.items())]
        fleets.append(start(args, f"phones{share}", command + (["--client-keys=payments"] if share else [])))
    record_usage(args, fleets)


def check(args: argparse.Namespace) -> None:
    blows = mended_blows(args)
    listing = subprocess.check_output([args.larkwire, "ledger", "list", "--json", f"--ledger={ledger_urls(args)}"])
    events: list[dict[str, Any]] = [{"begin": {"version": 1, "writer": "conductor"}}, {"map": city_map(args)}]
    events += [{"blow": blow} for blow in blows]
    events += [{"doubt": {"key": claim["key"], "pid": claim["pid"]}} for claim in map(json.loads, listing.splitlines())]
    for log in args.folder.glob("*/edge-*.log"):
        if "panicked" in log.read_text():
            events.append({"mishap": f"{log} has a panic"})
    conductor = args.folder / "conductor.jsonl"
    conductor.write_text("".join(json.dumps(event) + "\n" for event in events))
    for blow in blows:
        span = range(blow["struck_ms"], blow["mended_ms"])
        figures = {"fault": blow["fault"], "ms": len(span)} | payment_figures(args, span) | usage_figures(args, span)
        print(json.dumps(figures), flush=True)
    sys.exit(subprocess.call([args.larkwire, "check", conductor, *args.folder.glob("*/*.jsonl")]))


def mended_blows(args: argparse.Namespace) -> list[dict[str, Any]]:
    """A blow lasts until the last edge has a shard back, which is after the lost node has taken the lead again."""
    lines = (line for log in args.folder.glob("*/edge-*.log") for line in log.read_text().splitlines())
    returns = [datetime.fromisoformat(line.split()[0]) for line in lines if "the ledger is back" in line]
    returns_ms = [int(moment.timestamp() * 1000) for moment in returns]
    starts = sorted((int(at), address, int(pid)) for at, address, pid in rows(args, "starts.csv"))
    first_ms = args.blow[0].struck_ms
    blows = [{"fault": "calm", "reach": "calm", "struck_ms": first_ms - CALM_MS, "mended_ms": first_ms - 2 * SLOW_MS}]
    for blow, next_ms in zip(args.blow, [*(blow.struck_ms for blow in args.blow[1:]), now_ms()], strict=True):
        pids = {address: pid for at, address, pid in starts if at < blow.struck_ms}
        victims = [{"address": at, "pid": pid} for at, pid in pids.items() if zone_of(args, at) == blow.zone]
        blows.append(
            {
                "fault": blow.name,
                "reach": "outage" if blow.zone is None else "shared",
                "struck_ms": blow.struck_ms,
                "mended_ms": max(at for at in returns_ms if blow.struck_ms < at < next_ms),
                "edges": victims,
            }
        )
    return blows


def payment_figures(args: argparse.Namespace, span: range) -> dict[str, Any]:
    """Of the payments with drawn keys."""
    paid: Counter[int] = Counter()
    waits = []
    failed = 0
    for due, took, kind, answered, *_ in rows(args, "waits-drawn*.csv"):
        if kind != "payment":
            continue
        if answered == "true":
            paid[(int(due) + int(took) - span.start) // 1000] += 1
        if int(due) in span:
            waits.append(int(took))
            failed += answered != "true"
    waits.sort()
    return {
        "begun": len(waits),
        "failed": failed,
        "slow": sum(wait > SLOW_MS for wait in waits),
        "p50_p99_max_ms": [waits[len(waits) // 2], waits[len(waits) * 99 // 100], waits[-1]],
        "paid_each_second": [paid[second] for second in range(len(span) // 1000)],
    }


def usage_figures(args: argparse.Namespace, span: range) -> dict[str, Any]:
    """For each part, the mean cores and MiB of its `larkwire` processes, and the busy cores of its whole machines."""
    sums: defaultdict[str, float] = defaultdict(float)
    for at, part, *values in rows(args, "usage.csv"):
        if int(at) in span:
            for name, value in zip(("cores", "machines_cores", "mib"), values, strict=True):
                sums[f"{part}_{name}"] += float(value)
    return {name: round(total * 1000 / len(span), 1) for name, total in sorted(sums.items())}


def record_usage(args: argparse.Namespace, processes: list[Process]) -> None:
    """Returns once they have all ended. A row has what was used since the last: CPU seconds, and MiB times seconds."""
    with (args.folder / "usage.csv").open("a", buffering=1) as samples:
        while running := [process.pid for process in processes if process.poll() is None]:
            began = time.monotonic()
            before = cpu_seconds(running)
            time.sleep(1)
            used = [new - old for new, old in zip(cpu_seconds(running), before, strict=True)]
            sizes = [Path(f"/proc/{pid}/statm").read_text().split() for pid in running]
            mib = sum(int(size[1]) - int(size[2]) for size in sizes) * os.sysconf("SC_PAGE_SIZE") / 2**20
            print(now_ms(), args.part, *used, mib * (time.monotonic() - began), sep=",", file=samples)


def cpu_seconds(pids: list[int]) -> list[float]:
    """Those of the processes, and those of the whole machine."""
    own = [ticks for pid in pids for ticks in Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]]
    user, nice, system, _, _, interrupts, soft_interrupts = Path("/proc/stat").read_text().split()[1:8]
    machine = [user, nice, system, interrupts, soft_interrupts]
    return [sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") for ticks in (own, machine)]


def start(args: argparse.Namespace, name: str, command: list[str]) -> Process:
    env = os.environ | {"LARKWIRE_WITNESS": str(args.folder / f"{name}.witnesses")}
    with (args.folder / f"{name}.log").open("a") as log:
        return subprocess.Popen([args.larkwire, *command], stdout=log, stderr=log, env=env)


def rows(args: argparse.Namespace, pattern: str) -> Iterator[list[str]]:
    for path in args.folder.glob(f"*/{pattern}"):
        with path.open() as file:
            yield from csv.reader(file)


def sites(args: argparse.Namespace) -> list[str]:
    hosts = args.edge_hosts
    return [f"{hosts[index % len(hosts)]}:{FIRST_EDGE_PORT + index}" for index in range(args.cities * EDGES_PER_CITY)]


def zone_of(args: argparse.Namespace, address: str) -> int:
    return int(args.edge_hosts.index(address.partition(":")[0])) % ZONES


def city_map(args: argparse.Namespace) -> dict[str, Any]:
    return {
        "between_regions_ms": 0,
        "cities": [{"region": 0, "centre_ms": 8 + city % 7 * 2} for city in range(args.cities)],
        "edges": [{"address": at, "city": index // EDGES_PER_CITY} for index, at in enumerate(sites(args))],
    }


def ledger_urls(args: argparse.Namespace) -> str:
    return " ".join(shard_url(args.ledger_hosts, shard) for shard in range(ZONES))


def shard_url(hosts: list[str], shard: int) -> str:
    servers = ",".join(f"{host}:{FIRST_SHARD_PORT + shard}" for host in hosts)
    return f"postgres://larkwire:{os.environ['LARKWIRE_CLUSTER_PASSWORD']}@{servers}/larkwire?sslmode=disable"


def now_ms() -> int:
    return time.time_ns() // 1_000_000


if __name__ == "__main__":
    main()
