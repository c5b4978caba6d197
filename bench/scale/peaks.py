"""The most that an edge can serve, and what it serves when offered more.

Throughput is right answers a second, as the phones count and check them. A tile, a ride and a payment count one each.
"""

import csv
import itertools
import json
import math
import statistics
from argparse import Namespace
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

from cpus import Cpus
from rig import CACHING, PHONE_RATE, SOCKETS_A_THREAD, WARM_UP_S, Phones, Report, Rig, Site, link_flags
from table import row, wait

# Payments are made rare, or this would measure the ledger's disk.
RARE_PAYMENTS = ["--payment-gap-ms", 3_000_000]
# A peak is the best mean of this many seconds in a row.
PEAK_S = 3
# Without loss, a thread of the fleet or a process of the stock client carries this many phones with time to spare.
THREAD_PHONES = 500
# One for the worker, and the rest for its phones and backend.
CORES_A_WORKER = 4
# The load on more workers rises between these shares of one worker's peak for each.
NEAR = (0.4, 1.05)
# Of one phone's requests a second, those that are no tiles.
SMALL_RATE = 1.4
# About how many small requests a worker answers with no tiles, for each answer at its peak with them.
SMALL_PEAK = 0.4
WARM_UPS = {"larkwire": 3, "stock": WARM_UP_S}


@dataclass(frozen=True)
class Traffic:
    client: str = "larkwire"
    link: str = "none"
    has_tiles: bool = True


@dataclass
class Peak:
    """The best that an edge did while its load rose."""

    answers: float
    # The share of their time that its workers were busy then. If it is low, the phones were the limit.
    busy: float
    # Whether the load went well past it. If not, the edge can do more.
    passed: bool

    def __str__(self) -> str:
        return f"{'' if self.passed else '>'}{self.answers:.0f}"


def scaling(rig: Rig, args: Namespace) -> None:
    """The peak of 1 to 8 workers, under a load that rises past it, and of 8 edges of 1 worker that run at once."""
    sizes = [1, args.workers] if args.workers else [1, 2, 4, 8]

    def peak_near(each: float, shares: tuple[float, float], workers: int, cpus: Cpus, kind: str = "edge") -> Peak:
        rates = shares[0] * each * workers, shares[1] * each * workers
        return find_peak(rig, cpus, workers, Traffic(), rates, args.seconds or 10, kind)

    def show(name: object, peak: Peak) -> None:
        row(name, peak, f"{peak.answers / peaks[0].answers:.2f}", f"{peak.busy:.0%}")

    row("workers", "peak/s", "times", "busy")
    peaks: list[Peak] = []
    for workers in sizes:
        cpus = Cpus(rig.cpus.cores[: CORES_A_WORKER * workers])
        each = peaks[0].answers if peaks else args.capacity
        peaks.append(peak_near(each, NEAR if peaks else (0.5, 1.5), workers, cpus))
        show(workers, peaks[-1])
    # These differ from the workers only in being processes: each wakes all threads of the phones and of the backend.
    show(f"{workers} edges of 1, one fleet", peak_near(each, NEAR, workers, cpus, "edges"))
    # These share only the machine, so they show how well the machine itself scales.
    apart = cpus.side_by_side(CORES_A_WORKER, lambda cpus, _: peak_near(each, NEAR, 1, cpus), range(workers))
    total, busy = sum(peak.answers for peak in apart), statistics.mean(peak.busy for peak in apart)
    show(f"{workers} edges of 1", Peak(total, busy, all(peak.passed for peak in apart)))


def overload(rig: Rig, args: Namespace) -> None:
    """One worker: its peak, and then the second half of a steady load of twice that, or --times."""
    seconds = args.seconds or 40

    def own_peak(kind: str, traffic: Traffic, guess: float) -> Peak:
        for _ in range(3):
            peak = find_peak(rig, rig.cpus, 1, traffic, (0.5 * guess, 1.5 * guess), 12, kind)
            # A load that never passed the peak, or that began past it, shows too low a one.
            if peak.passed and peak.answers > 0.6 * guess:
                break
            guess = peak.answers
        return peak

    def trial(kind: str, traffic: Traffic, peak: Peak, small_peak: Peak | None, times: float) -> list[object]:
        waits = rig.new_file("csv")
        with rig.site(kind, 1, rig.cpus) as site:
            groups = offer(site, traffic, times * peak.answers, seconds, 0, waits)
            samples, reports = groups[0].watch(site.proxy), [group.report() for group in groups]
        offered = sum(report["requests"] for report in reports) / seconds
        answers = statistics.mean(answers_by_second(reports)[seconds // 2 : seconds])
        # The stock client records no single waits, so its p99 is of the whole run, and counts failures.
        course = ""
        taken, p99 = "", max(report["interactive_ms"]["p99"] for report in reports)
        if waits.exists():
            timed = answered_waits(waits)
            answered = [ms for due, ms in timed if due >= seconds / 2]
            rate = len(answered) / (seconds / 2)
            taken = f"{rate:.0f}" + (f"={rate / small_peak.answers:.0%} of {small_peak}" if small_peak else "")
            p99 = statistics.quantiles(answered, n=100)[-1]
            windows = ([ms for due, ms in timed if due // 5 == window] for window in range(seconds // 5))
            course = "/".join(wait(statistics.quantiles(each, n=100)[-1]) for each in windows if len(each) > 1)
        return [
            f"{kind} {traffic.client} {traffic.link}",
            peak,
            round(offered),
            f"{answers:.0f}={answers / peak.answers:.0%}",
            "/".join(f"{unanswered_share(reports, kind):.1%}" for kind in ("tile", "interactive")),
            taken,
            wait(p99),
            course,
            max(sample.resident_kib for sample in samples) // 1024,
            sum((Counter(report["failures"]) for report in reports), Counter[str]()).most_common(3),
        ]

    small = "small taken/s", "their p99", "by 5 s"
    row("client", "peak/s", "offered", "answered", "lost tiles/small", *small, "MiB", "failures")
    # One at a time: a neighbour's phones would slow the worker more in the overload than at the peak.
    kinds = [kind for kind in args.proxies or [] if kind.removesuffix(CACHING) in rig.edges] or ["edge"]
    for kind, client, link in itertools.product(kinds, args.clients, args.links or ["none"]):
        traffic = Traffic(client, link)
        peak = Peak(args.peak, busy=1, passed=True) if args.peak else own_peak(kind, traffic, args.capacity)
        small_peak = None
        if client == "larkwire" and max(args.times) > 2:
            small_peak = own_peak(kind, replace(traffic, has_tiles=False), SMALL_PEAK * peak.answers)
        for times in args.times:
            row(*trial(kind, traffic, peak, small_peak, times))


def answered_waits(file: Path) -> list[tuple[float, float]]:
    """For each small request that was answered, how many seconds after the first it was due, and its wait in ms."""
    with file.open() as lines:
        rows = [(float(due), float(ms), answered) for due, ms, _, answered, *_ in csv.reader(lines)]
    start = min(due for due, _, _ in rows)
    return [((due - start) / 1000, ms) for due, ms, answered in rows if answered == "true"]


def find_peak(
    rig: Rig, cpus: Cpus, workers: int, traffic: Traffic, rates: tuple[float, float], seconds: int, kind: str = "edge"
) -> Peak:
    """Raises the load evenly from the first rate to the second."""
    low, high = rates
    with rig.site(kind, workers, cpus) as site:
        groups = offer(site, traffic, low, seconds, 0) + offer(site, traffic, high - low, seconds, seconds - PEAK_S)
        samples = []
        for second in range(seconds + 1):
            groups[0].wait_until(WARM_UPS[traffic.client] + second)
            samples.append([proxy.sample() for proxy in site.proxies])
        counts = answers_by_second([group.report() for group in groups])
    answers, at = max((statistics.mean(counts[at : at + PEAK_S]), at) for at in range(seconds - PEAK_S + 1))
    cores = sum(end.cores_since(start) for start, end in zip(samples[at], samples[at + PEAK_S], strict=True))
    return Peak(answers, cores / workers, passed=answers < 0.9 * high)


def offer(
    site: Site, traffic: Traffic, rate: float, seconds: int, ramp_s: int, waits: Path | None = None
) -> list[Phones]:
    count = round(rate / (PHONE_RATE if traffic.has_tiles else SMALL_RATE))
    flags = ["--seconds", seconds, "--ramp-seconds", ramp_s, *RARE_PAYMENTS]
    if not traffic.has_tiles:
        flags = ["--workload", rides_alone(site.rig, count, seconds, ramp_s)]
    if traffic.client == "larkwire":
        flags += ["--waits", waits] if waits else []
        threads = min(len(site.rest), math.ceil(count / THREAD_PHONES))
        flags += [
            "--warm-up-seconds",
            WARM_UPS["larkwire"],
            "--threads",
            threads,
            "--sockets",
            SOCKETS_A_THREAD * threads,
        ]
        return [site.fleet("--phones", count, *flags, *link_flags(traffic.link))]
    groups = math.ceil(count / THREAD_PHONES)
    flags += ["--phones", count // groups, "--patience-seconds", 5]
    return [site.stock("--seed", next(site.rig.numbers), *flags, link=traffic.link) for _ in range(groups)]


def rides_alone(rig: Rig, phones: int, seconds: int, ramp_s: int) -> Path:
    """A workload with no tiles, whose phones begin one after another over `ramp_s`."""
    path = rig.new_file("jsonl")
    with rig.workload(phones, seconds, "ride").open() as lines, path.open("w") as file:
        for line in lines:
            request = json.loads(line)
            if request["at_ms"] >= 1000 * ramp_s * request["phone"] / phones:
                file.write(line)
    return path


def answers_by_second(reports: list[Report]) -> list[int]:
    return [sum(each) for each in itertools.zip_longest(*(report["answers"] for report in reports), fillvalue=0)]


def unanswered_share(reports: list[Report], kind: str) -> float:
    unanswered, count = (sum(report[f"{kind}_ms"][key] for report in reports) for key in ("unanswered", "count"))
    return float(unanswered / count)
