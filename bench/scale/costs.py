"""What a request and a phone cost an edge, beside what they cost its peers at the same time on the same cores in turn."""

import contextlib
import itertools
import json
import math
import time
from argparse import Namespace
from dataclasses import dataclass
from pathlib import Path

from cpus import Cpus
from rig import PROXIES, WARM_UP_S, Phones, Report, Rig, Site, link_flags
from table import lost, row, waits

# The classes in each kind of traffic, and a factor for the number of phones. Small requests alone leave a worker
# nearly idle, so that waking up dominates them. `small-busy` has enough phones to keep it at work.
TRAFFIC = {"all": (".*", 1), "tiles": ("tile", 1), "small": ("ride", 1), "small-busy": ("ride", 5)}


@dataclass(frozen=True)
class Trial:
    traffic: str
    client: str
    link: str


def swap_cores(sites: list[Site], own: Cpus, groups: list[Phones], seconds: float = math.inf) -> list[float]:
    """The CPU seconds that each proxy uses in this time, or until the phones have finished."""
    before = [site.proxy.sample() for site in sites]
    end = time.monotonic() + seconds
    # Cores differ by more than proxies may, so they are swapped three times a second.
    cores = itertools.cycle(own.cores)
    while time.monotonic() < end and any(group.process.poll() is None for group in groups):
        for site in sites:
            site.proxy.move_to(next(cores))
        next(cores)
        time.sleep(1 / 3)
    return [site.proxy.sample().cpu_s - sample.cpu_s for site, sample in zip(sites, before, strict=True)]


def cpu(rig: Rig, args: Namespace) -> None:
    """CPU per request on one worker, handshakes left out: 600 phones without loss, or 300 on a link."""
    proxies = args.proxies or PROXIES

    def phones(trial: Trial) -> int:
        return (args.phones or (600 if trial.link == "none" else 300)) * TRAFFIC[trial.traffic][1]

    def write(_: Cpus, kind: tuple[str, int]) -> Path:
        traffic, count = kind
        return rig.workload(count, args.seconds or 10, TRAFFIC[traffic][0])

    def start(site: Site, trial: Trial) -> Phones:
        workload = workloads[trial.traffic, phones(trial)]
        if trial.client == "stock":
            return site.stock("--workload", workload, "--patience-seconds", 10, link=trial.link)
        return site.fleet("--workload", workload, *link_flags(trial.link))

    def measure(cpus: Cpus, trial: Trial) -> str:
        own, rest = cpus.set_aside(len(proxies))
        with contextlib.ExitStack() as running:
            sites = [Site(rig, running, proxy, 1, own, rest) for proxy in proxies]
            groups = [start(site, trial) for site in sites]
            groups[0].wait_until(WARM_UP_S)
            used = swap_cores(sites, own, groups)
            reports = [group.report() for group in groups]
        micros = [s * 1e6 / max(1, it["requests"] - lost(it)) for s, it in zip(used, reports, strict=True)]
        ratio = f"={micros[0] / min(micros[1:]):.2f}" if len(micros) > 1 else ""
        failures = f" ({'/'.join(str(lost(it)) for it in reports)} failed)" if any(map(lost, reports)) else ""
        small = " ".join(waits(it, "interactive") for it in reports if it["interactive_ms"]["count"])
        return "/".join(f"{each:.0f}" for each in micros) + ratio + failures + (f"; small {small}" if small else "")

    links = args.links or ["none", "city"]
    trials = [Trial(*each) for each in itertools.product(args.requests, args.clients, links)]
    kinds = list({(trial.traffic, phones(trial)) for trial in trials})
    workloads = dict(zip(kinds, rig.cpus.side_by_side(2, write, kinds), strict=True))
    cells = dict(zip(trials, rig.cpus.side_by_side(8, measure, trials), strict=True))
    columns = list(itertools.product(args.clients, links))
    row(f"µs {'/'.join(proxies)}", *(" ".join(column) for column in columns))
    for traffic in args.requests:
        row(traffic, *(cells[Trial(traffic, *column)] for column in columns))
    for workload in workloads.values():
        workload.unlink()


def newcomers(rig: Rig, args: Namespace) -> None:
    """CPU on one worker for a new phone's handshake and one short read, with 500 of them a second on `city`."""
    proxies, count = args.proxies or ["edge", *rig.builds, "nginx"], args.phones or 4000
    workload = rig.new_file("jsonl")
    workload.write_text("".join(f"{json.dumps(short_read(phone, 2 * phone, 600))}\n" for phone in range(count)))
    row("link", "proxy", "µs a newcomer", "failed", "wait")
    for link in args.links or ["city"]:
        own, rest = rig.cpus.set_aside(len(proxies))
        with contextlib.ExitStack() as running:
            sites = [Site(rig, running, proxy, 1, own, rest, rig.long_chain) for proxy in proxies]
            groups = [site.fleet("--workload", workload, "--cold", *link_flags(link)) for site in sites]
            used = swap_cores(sites, own, groups)
            reports = [group.report() for group in groups]
        for proxy, cpu_s, report in zip(proxies, used, reports, strict=True):
            row(link, proxy, f"{cpu_s * 1e6 / count:.0f}", lost(report), waits(report, "other"))


def short_read(phone: int, at_ms: int, length: int) -> Report:
    """A line of a workload."""
    request: Report = {"phone": phone, "at_ms": at_ms, "method": "GET", "path": f"/bytes/{length}", "headers": []}
    return request | {"class": "other", "request_bytes": 0, "response_bytes": length}


def memory(rig: Rig, args: Namespace) -> None:
    """Growth of resident size for each of 2,000 phones on `city`: connected, at its peak, and after 15 s of rest."""
    count, seconds, rest = args.phones or 2000, args.seconds or 12, 15
    workload = rig.workload(count, seconds, ".*")
    with workload.open("a") as file:
        # One last request keeps each phone connected through its rest.
        for phone in range(count):
            print(json.dumps(short_read(phone, (seconds + rest + 1) * 1000, 1)), file=file)

    def growth(cpus: Cpus, trial: tuple[str, str]) -> tuple[int, int, int, int]:
        link, proxy = trial
        with rig.site(proxy, args.workers or 6, cpus, pinned=False) as site:
            # nginx says that it is ready before its workers have taken their memory.
            time.sleep(1)
            empty = site.proxy.sample()
            phones = site.fleet("--workload", workload, *link_flags(link))
            samples, report = phones.watch(site.proxy), phones.report()
        grown = {sample.at: (sample.resident_kib - empty.resident_kib) // count for sample in samples}
        # The fleet reads the file before its warm-up, so its clock is counted from the first connection.
        began = min(at for at, kib in grown.items() if kib > 0)
        fresh, idle = (grown[max(at for at in grown if at < began + WARM_UP_S + by)] for by in (-1, seconds + rest))
        return fresh, max(grown.values()), idle, lost(report)

    trials = list(itertools.product(args.links or ["city"], args.proxies or PROXIES))
    row("KiB a phone", "fresh", "busy", "idle", "failed")
    for (link, proxy), sizes in zip(trials, rig.cpus.side_by_side(16, growth, trials), strict=True):
        row(f"{proxy} {link}", *sizes)
    workload.unlink()
