"""What phones on `city` wait for when there are many of them."""

import json
import statistics
import time
from argparse import Namespace

from rig import PROXIES, SOCKETS_A_THREAD, Phones, Rig
from table import lost, row, wait, waits

CITY = ["--link", "city"]
HANDSHAKE_COUNTS = ["handshakes", "handshake_retries", "refused_connections"]


def crowd(rig: Rig, args: Namespace) -> None:
    """Waits on `city` at 6 workers, with 100 phones, 6,000 and 7,500 busy ones, and 30,000 at a quarter of the rate."""
    row(
        "phones",
        "req/s",
        "failed",
        "interactive p50/99",
        "p99 by 5 s",
        "tile",
        "cores edge/phones/backend",
        "KiB",
        "drops",
    )
    busy, seconds = args.phones or 7500, args.seconds or 15
    # The backend needs about three cores.
    workers = args.workers or 6
    threads = args.threads or len(rig.cpus.cores) - workers - 3
    crowds = {"few": (100, 100, 5), "most": (busy * 4 // 5, 100, 5), "busy": (busy, 100, 5), "many": (4 * busy, 25, 10)}
    for count, percent, warm_up in (crowds[name] for name in args.crowds):
        with rig.site("edge", workers, rig.cpus) as site:
            empty = site.proxy.sample()
            flags = ["--rate-percent", percent, "--warm-up-seconds", warm_up]
            flags += ["--threads", threads, "--sockets", SOCKETS_A_THREAD * threads]
            phones = site.fleet(*CITY, "--phones", count, "--seconds", seconds, *flags)
            parts = site.proxy, phones, site.backend
            phones.wait_until(warm_up + 1)
            before = [part.sample() for part in parts]
            phones.wait_until(warm_up + seconds)
            after = [part.sample() for part in parts]
            drops, report = site.proxy.dropped_packets(), phones.report()
        cores = "/".join(f"{end.cores_since(start):.1f}" for start, end in zip(before, after, strict=True))
        grown = (after[0].resident_kib - empty.resident_kib) // count
        rate = report["requests"] // seconds
        p99s = "/".join(wait(window["interactive_p99_ms"]) for window in report["windows"])
        row(count, rate, lost(report), waits(report, "interactive"), p99s, waits(report, "tile"), cores, grown, drops)


def storm(rig: Rig, args: Namespace) -> None:
    """7,500 phones arrive within 4 s, each with one small request, beside 1,000 busy ones."""
    count, arrivals = args.phones or 7500, rig.new_file("jsonl")
    with arrivals.open("w") as file:
        first = {"method": "GET", "path": "/bytes/600", "headers": [], "request_bytes": 0, "response_bytes": 600}
        for phone in range(count):
            print(json.dumps({"phone": phone, "at_ms": phone * 4000 // count, "class": "ride", **first}), file=file)
    # A handshake costs a phone several times what it costs the edge.
    threads = args.threads or len(rig.cpus)
    residents_p99s = "residents p99 before/during", "their tiles", "failed"
    row("edge", "newcomers p50/99", "failed", *residents_p99s, "handshakes/Retry/ignored", "drops", "CPU s")
    for kind in [kind for kind in args.proxies or [] if kind in rig.edges] or ["edge"]:
        with rig.site(kind, args.workers or 8, rig.cpus, pinned=False) as site:
            phones = site.fleet(*CITY, "--phones", 1000, "--seconds", 15, "--warm-up-seconds", 2)
            phones.wait_until(2 + 10)
            newcomers = site.fleet(*CITY, "--workload", arrivals, "--cold", "--threads", threads).report()
            residents = phones.report()
            counts = "/".join(f"{site.proxy.metric(f'larkwire_{name}_total'):.0f}" for name in HANDSHAKE_COUNTS)
            costs = counts, site.proxy.dropped_packets(), f"{site.proxy.sample().cpu_s:.1f}"
        p99s = "/".join(wait(window["interactive_p99_ms"]) for window in residents["windows"][1:3])
        harm = p99s, waits(residents, "tile"), lost(residents)
        row(kind, waits(newcomers, "interactive"), lost(newcomers), *harm, *costs, *newcomers["notes"])


def cold(rig: Rig, args: Namespace) -> None:
    """7,500 phones on `city` connect to 4 workers, most within a second, and each sends about 15 requests."""
    row("proxy", "requests", "failed", "interactive p50/99", "tile", "drops", "failures")
    for proxy in args.proxies or PROXIES:
        with rig.site(proxy, args.workers or 4, rig.cpus) as site:
            threads = args.threads or len(site.rest) - 4
            flags = ["--cold", "--threads", threads, "--sockets", SOCKETS_A_THREAD * threads]
            report = site.fleet(*CITY, "--phones", args.phones or 7500, "--seconds", args.seconds or 2, *flags).report()
            drops = site.proxy.dropped_packets()
        outcome = report["requests"], lost(report), waits(report, "interactive"), waits(report, "tile")
        row(proxy, *outcome, drops, report["failures"])


def churn(rig: Rig, args: Namespace) -> None:
    """Resident size while 100 new phones come every 10 s and stay for 40. One group in four is killed."""
    row("minutes", "resident MiB: median, highest", "requests", "failed")
    with rig.site("edge", args.workers or 2, rig.cpus, pinned=False) as site:
        groups: list[Phones] = []
        began, sizes, requests, failed = time.monotonic(), [], 0, 0
        for number in range((args.seconds or 1800) // 10):
            groups.append(site.fleet(*CITY, "--phones", args.phones or 100, "--seconds", 35))
            if number % 4 == 3:
                groups.pop(-2).process.kill()
            while time.monotonic() < began + 10 * (number + 1):
                time.sleep(1)
                sizes.append(site.proxy.sample().resident_kib // 1024)
            for group in [group for group in groups if group.process.poll() is not None]:
                groups.remove(group)
                requests, failed = requests + group.report()["requests"], failed + lost(group.report())
            if number % 18 == 17:
                row((number + 1) // 6, f"{statistics.median(sizes):.0f}, {max(sizes)}", requests, failed)
                sizes = []
