#!/usr/bin/env python3
"""Measures one edge on this machine: CPU, memory, crowds, scaling, a reconnect storm, overload and churn.

Every answer is checked. bench/scale/run.sh builds what this needs.
"""

import argparse
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from rig import WARM_UP_S, Phones, Proxy, Report, Rig

CITY = ["--link", "city"]
EVERYTHING = {"tile", "ride", "payment"}
# One phone's requests a second in the built-in rush hour.
PHONE_RATE = 8.6
ANSWERED = r'larkwire_responses_total\{.*status="2'


def cpu(rig: Rig, args: argparse.Namespace) -> None:
    """CPU per request, beside nginx: 600 phones on one worker, handshakes left out."""
    row("requests", "client", "link", "edge, µs", "nginx, µs", "ratio", "failed: edge, nginx")
    for name in args.requests:
        workload = rig.workload(
            args.phones or 600, args.seconds or 12, {"tiles": {"tile"}, "small": {"ride"}}.get(name, EVERYTHING)
        )
        for client in args.clients:
            for link in args.links:
                flags = [] if link == "none" else ["--link", link]
                (ours, failed), (theirs, their_failed) = (
                    cost(rig, kind, client, workload, flags) for kind in ("edge", "nginx")
                )
                row(
                    name,
                    client,
                    link,
                    f"{ours:.1f}",
                    f"{theirs:.1f}",
                    f"{ours / theirs:.2f}",
                    f"{failed}, {their_failed}",
                )
        workload.unlink()


def cost(rig: Rig, kind: str, client: str, workload: Path, link: list[str]) -> tuple[float, int]:
    with rig.proxy(kind, 1) as proxy:
        phones = (
            rig.stock(proxy, workload, link) if client == "stock" else rig.fleet(proxy, "--workload", workload, *link)
        )
        phones.wait_until(WARM_UP_S)
        samples, report = phones.watch(proxy), phones.report()
    return (samples[-1].cpu_s - samples[0].cpu_s) * 1e6 / (report["requests"] - lost(report)), lost(report)


def memory(rig: Rig, args: argparse.Namespace) -> None:
    """Growth of resident size for each phone: connected, at its peak, and after 15 s of rest."""
    count, seconds, rest = args.phones or 2000, args.seconds or 15, 17
    workload = rig.workload(count, seconds, EVERYTHING)
    with workload.open("a") as file:
        last: Report = {
            "at_ms": (seconds + rest) * 1000,
            "method": "GET",
            "path": "/bytes/1",
            "headers": [],
            "class": "other",
        }
        for phone in range(count):
            print(json.dumps({"phone": phone, "request_bytes": 0, "response_bytes": 1, **last}), file=file)
    row("proxy", "link", "fresh, KiB", "busy, KiB", "idle after, KiB")
    for link in args.links:
        for kind in ("edge", "nginx"):
            with rig.proxy(kind, args.workers or 4) as proxy:
                empty = proxy.sample()
                phones = rig.fleet(proxy, "--workload", workload, *([] if link == "none" else ["--link", link]))
                samples = phones.watch(proxy)
                phones.report()
            grown = {
                sample.at - phones.started: (sample.resident_kib - empty.resident_kib) // count for sample in samples
            }
            fresh, idle = (grown[max(at for at in grown if at < by)] for by in (WARM_UP_S, WARM_UP_S + seconds + 15))
            row(kind, link, fresh, max(grown.values()), idle)


def crowd(rig: Rig, args: argparse.Namespace) -> None:
    """Waits on `city` with 100 phones, 7,500 busy ones, and 30,000 at a quarter of the rate."""
    row("phones", "requests/s", "failed", "interactive p50 / p99", "tile p50 / p99", "cores", "KiB a phone")
    busy, seconds = args.phones or 7500, args.seconds or 30
    for count, percent, warm_up in ((100, 100, 5), (busy, 100, 5), (4 * busy, 25, 15)):
        with rig.proxy("edge", args.workers or 14) as proxy:
            empty = proxy.sample()
            flags = ["--rate-percent", percent, "--warm-up-seconds", warm_up]
            phones = rig.fleet(proxy, *CITY, "--phones", count, "--seconds", seconds, *flags)
            phones.wait_until(warm_up)
            samples, report = phones.watch(proxy), phones.report()
        cores = (samples[-1].cpu_s - samples[0].cpu_s) / seconds
        grown = (max(sample.resident_kib for sample in samples) - empty.resident_kib) // count
        row(
            count,
            report["requests"] // seconds,
            lost(report),
            waits(report, "interactive"),
            waits(report, "tile"),
            f"{cores:.2f}",
            grown,
        )


def scaling(rig: Rig, args: argparse.Namespace) -> None:
    """Requests answered a second by 1 to 8 workers, each offered a little more than one can serve."""
    row("workers", "offered/s", "answered/s", "cores", "answered/s a core")
    for workers in (1, 2, 4, 8):
        with rig.proxy("edge", workers) as proxy:
            offered, answered, cores, _ = saturate(rig, proxy, workers * args.capacity * 1.1, args.seconds or 12)
        row(workers, round(offered), round(answered), f"{cores:.2f}", round(answered / cores))


def overload(rig: Rig, args: argparse.Namespace) -> None:
    """One worker offered up to twice its capacity. Checked answers are the phones' count, over the whole run."""
    seconds = args.seconds or 20
    row(
        "offered/s",
        "answered/s",
        "checked/s",
        "cores",
        "lag, ms",
        "interactive p50 / p99",
        "shed: bulk, interactive",
        "resident, MiB",
    )
    for factor in (0.9, 1.2, 2.0):
        with rig.proxy("edge", 1) as proxy:
            offered, answered, cores, phones = saturate(rig, proxy, args.capacity * factor, seconds)
            lag, resident = proxy.metric("larkwire_lag_seconds") * 1000, proxy.sample().resident_kib // 1024
            report = phones.report()
            shed = ", ".join(str(round(proxy.metric(f"larkwire_shed.*{kind}"))) for kind in ("bulk", "interactive"))
        rates = round(offered), round(answered), (report["requests"] - lost(report)) // seconds
        row(*rates, f"{cores:.2f}", round(lag), waits(report, "interactive"), shed, resident)


def saturate(rig: Rig, proxy: Proxy, rate: float, seconds: int) -> tuple[float, float, float, Phones]:
    """Offers `rate`. Returns it, with the answers a second and the cores used in the last two thirds of the run."""
    count = round(rate / PHONE_RATE)
    # Payments are made rare, or this would measure the ledger's disk.
    phones = rig.fleet(proxy, "--phones", count, "--seconds", seconds, "--payment-gap-ms", 3_000_000)
    phones.wait_until(WARM_UP_S + seconds / 3)
    answered, before = proxy.metric(ANSWERED), proxy.sample()
    phones.wait_until(WARM_UP_S + seconds - 0.5)
    answered, after = proxy.metric(ANSWERED) - answered, proxy.sample()
    elapsed = after.at - before.at
    return count * PHONE_RATE, answered / elapsed, (after.cpu_s - before.cpu_s) / elapsed, phones


def storm(rig: Rig, args: argparse.Namespace) -> None:
    """7,500 phones arrive within 4 s, each with one small request, beside 1,000 busy ones."""
    count, arrivals = args.phones or 7500, rig.new_file("jsonl")
    with arrivals.open("w") as file:
        first = {"method": "GET", "path": "/bytes/600", "headers": [], "request_bytes": 0, "response_bytes": 600}
        for phone in range(count):
            print(json.dumps({"phone": phone, "at_ms": phone * 4000 // count, "class": "ride", **first}), file=file)
    with rig.proxy("edge", args.workers or 8) as proxy:
        residents = rig.fleet(proxy, *CITY, "--phones", 1000, "--seconds", 20)
        residents.wait_until(WARM_UP_S + 10)
        newcomers = rig.fleet(proxy, *CITY, "--workload", arrivals, "--cold").report()
        p99s = [round(window["interactive_p99_ms"]) for window in residents.report()["windows"]]
    row("newcomers' p50 / p99", "failed", "residents' p99: before, during, after")
    row(waits(newcomers, "interactive"), lost(newcomers), ", ".join(map(str, p99s[1:4])))


def churn(rig: Rig, args: argparse.Namespace) -> None:
    """Resident size while 100 new phones come every 10 s and stay for 40. One group in four is killed."""
    row("minutes", "resident MiB: median, highest", "requests", "failed")
    with rig.proxy("edge", args.workers or 2) as proxy:
        groups: list[Phones] = []
        began, sizes, requests, failed = time.monotonic(), [], 0, 0
        for number in range((args.seconds or 1800) // 10):
            groups.append(rig.fleet(proxy, *CITY, "--phones", args.phones or 100, "--seconds", 35))
            if number % 4 == 3:
                groups.pop(-2).process.kill()
            while time.monotonic() < began + 10 * (number + 1):
                time.sleep(1)
                sizes.append(proxy.sample().resident_kib // 1024)
            for group in [group for group in groups if group.process.poll() is not None]:
                groups.remove(group)
                requests, failed = requests + group.report()["requests"], failed + lost(group.report())
            if number % 18 == 17:
                row((number + 1) // 6, f"{statistics.median(sizes):.0f}, {max(sizes)}", requests, failed)
                sizes = []


def lost(report: Report) -> int:
    return int(report["failed"] + report["unfinished"])


def waits(report: Report, kind: str) -> str:
    return " / ".join(
        "never" if ms >= 1e9 else f"{ms:.0f}" for ms in (report[f"{kind}_ms"][at] for at in ("p50", "p99"))
    )


def row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


SCENARIOS: dict[str, Callable[[Rig, argparse.Namespace], None]] = {
    scenario.__name__: scenario for scenario in (cpu, memory, crowd, scaling, overload, storm, churn)
}


def main() -> None:
    root = Path(__file__).resolve().parents[2]
    scenarios = "\n".join(f"  {name:9} {scenario.__doc__}" for name, scenario in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=scenarios, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--larkwire", type=Path, default=root / "target/release/larkwire")
    parser.add_argument("--compare", type=Path, default=root / "bench/target/release/compare")
    parser.add_argument("--nginx", type=Path, default=root / "bench/target/peers/nginx/bin/nginx")
    for flag in ("--phones", "--seconds", "--workers"):
        parser.add_argument(flag, type=int, help="in place of the scenario's own")
    parser.add_argument(
        "--capacity", type=int, default=8_000, help="about how many requests a second one worker serves"
    )
    parser.add_argument("--requests", nargs="+", choices=["all", "tiles", "small"], default=["all", "tiles", "small"])
    parser.add_argument("--clients", nargs="+", choices=["larkwire", "stock"], default=["larkwire", "stock"])
    parser.add_argument("--links", nargs="+", default=["none", "city"], help="presets, or none for bare loopback")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        rig = Rig(args.larkwire, args.compare, args.nginx, Path(scratch))
        for name in args.scenarios:
            SCENARIOS[name](rig, args)


if __name__ == "__main__":
    main()
