"""The most that an edge can serve, and what it serves when offered more.

Throughput is right answers a second, as the phones count and check them. A tile, a ride and a payment count one each.
"""

import itertools
import math
import statistics
from argparse import Namespace
from dataclasses import dataclass

from cpus import Cpus
from rig import PHONE_RATE, WARM_UP_S, Phones, Report, Rig, Site
from table import row, wait

# Payments are made rare, or this would measure the ledger's disk.
RARE_PAYMENTS = ["--payment-gap-ms", 3_000_000]
# A peak is the best mean of this many seconds in a row.
PEAK_S = 3
# One process of the stock client has two threads, which carry this many phones with time to spare.
STOCK_PHONES = 700


@dataclass
class Peak:
    """The best that an edge did while its load rose."""

    answers: float
    # The edge's CPU for each answer at that time.
    micros: float
    # Whether the load went well past it. If not, the edge can do more.
    passed: bool

    def __str__(self) -> str:
        return f"{'' if self.passed else '>'}{self.answers:.0f}"


def scaling(rig: Rig, args: Namespace) -> None:
    """The peak of 1 to 8 workers, each on a core of its own, under a load that rises past it."""
    row("workers", "peak/s", "times", "µs")
    first, each = None, args.capacity
    for workers in [1, args.workers] if args.workers else [1, 2, 4, 8]:
        low, high = (0.7, 1.3) if first else (0.5, 1.5)
        peak = find_peak(rig, rig.cpus, workers, "larkwire", (low * each * workers, high * each * workers), args)
        first, each = first or peak, peak.answers / workers
        row(workers, peak, f"{peak.answers / first.answers:.2f}", round(peak.micros))


def overload(rig: Rig, args: Namespace) -> None:
    """One worker without loss: its peak, and then a steady load of twice that."""
    seconds = args.seconds or 12

    def trial(cpus: Cpus, client: str) -> list[object]:
        peak = find_peak(rig, cpus, 1, client, (0.5 * args.capacity, 1.5 * args.capacity), args)
        with rig.site("edge", 1, cpus) as site:
            groups = offer(site, client, args.times * peak.answers, seconds, 0)
            samples, reports = groups[0].watch(site.proxy), [group.report() for group in groups]
        offered = sum(report["requests"] for report in reports) / seconds
        answers = statistics.mean(answers_by_second(reports)[seconds // 3 : seconds])
        return [
            client,
            peak,
            round(offered),
            f"{answers:.0f}={answers / peak.answers:.0%}",
            "/".join(f"{unanswered_share(reports, kind):.1%}" for kind in ("tile", "interactive")),
            wait(max(report["interactive_ms"]["p99"] for report in reports)),
            max(sample.resident_kib for sample in samples) // 1024,
        ]

    row("client", "peak/s", "offered", "answered", "lost tiles/interactive", "p99", "MiB")
    for cells in rig.cpus.side_by_side(16, trial, args.clients):
        row(*cells)


def find_peak(rig: Rig, cpus: Cpus, workers: int, client: str, rates: tuple[float, float], args: Namespace) -> Peak:
    """Raises the load evenly from the first rate to the second."""
    (low, high), seconds = rates, args.seconds or 12
    with rig.site("edge", workers, cpus) as site:
        groups = offer(site, client, low, seconds, 0) + offer(site, client, high - low, seconds, seconds - PEAK_S)
        samples = []
        for second in range(seconds + 1):
            groups[0].wait_until(WARM_UP_S + second)
            samples.append(site.proxy.sample())
        counts = answers_by_second([group.report() for group in groups])
    answers, at = max((statistics.mean(counts[at : at + PEAK_S]), at) for at in range(seconds - PEAK_S + 1))
    cores = samples[at + PEAK_S].cores_since(samples[at])
    return Peak(answers, cores * 1e6 / answers, passed=answers < 0.9 * high)


def offer(site: Site, client: str, rate: float, seconds: int, ramp_s: int) -> list[Phones]:
    count = round(rate / PHONE_RATE)
    flags = ["--seconds", seconds, "--ramp-seconds", ramp_s, *RARE_PAYMENTS]
    if client == "larkwire":
        return [site.fleet("--phones", count, *flags)]
    groups = math.ceil(count / STOCK_PHONES)
    flags += ["--phones", count // groups, "--patience-seconds", 5]
    return [site.stock("--seed", next(site.rig.numbers), *flags) for _ in range(groups)]


def answers_by_second(reports: list[Report]) -> list[int]:
    return [sum(each) for each in itertools.zip_longest(*(report["answers"] for report in reports), fillvalue=0)]


def unanswered_share(reports: list[Report], kind: str) -> float:
    unanswered, count = (sum(report[f"{kind}_ms"][key] for report in reports) for key in ("unanswered", "count"))
    return float(unanswered / count)
