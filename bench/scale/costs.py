"""What a request and a phone cost an edge, beside what they cost its peers at the same time on other cores."""

import itertools
import json
import time
from argparse import Namespace
from dataclasses import dataclass
from pathlib import Path

from cpus import Cpus
from rig import WARM_UP_S, Report, Rig, link_flags
from table import lost, row

# The classes in each kind of traffic, and a factor for the number of phones. Small requests alone leave a worker
# nearly idle, so that waking up dominates them. `small-busy` has enough phones to keep it at work.
TRAFFIC = {"all": (".*", 1), "tiles": ("tile", 1), "small": ("ride", 1), "small-busy": ("ride", 5)}


@dataclass(frozen=True)
class Trial:
    traffic: str
    client: str
    link: str
    proxy: str


def cpu(rig: Rig, args: Namespace) -> None:
    """CPU per request on one worker, handshakes left out: 600 phones without loss, or 300 on a link."""

    def phones(trial: Trial) -> int:
        return (args.phones or (600 if trial.link == "none" else 300)) * TRAFFIC[trial.traffic][1]

    def write(_: Cpus, kind: tuple[str, int]) -> Path:
        traffic, count = kind
        return rig.workload(count, args.seconds or 10, TRAFFIC[traffic][0])

    def cost(cpus: Cpus, trial: Trial) -> tuple[float, int]:
        workload = workloads[trial.traffic, phones(trial)]
        with rig.site(trial.proxy, 1, cpus) as site:
            if trial.client == "stock":
                running = site.stock("--workload", workload, "--patience-seconds", 10, link=trial.link)
            else:
                running = site.fleet("--workload", workload, *link_flags(trial.link))
            running.wait_until(WARM_UP_S)
            samples, report = running.watch(site.proxy), running.report()
        answered = report["requests"] - lost(report)
        if not answered:
            raise RuntimeError(f"every request failed in {trial}: {report['failures']}")
        return (samples[-1].cpu_s - samples[0].cpu_s) * 1e6 / answered, lost(report)

    def cell(traffic: str, client: str, link: str) -> str:
        micros, failed = zip(*(costs[Trial(traffic, client, link, proxy)] for proxy in args.proxies), strict=True)
        ratio = f"={micros[0] / min(micros[1:]):.2f}" if len(micros) > 1 else ""
        failures = f" ({'/'.join(map(str, failed))} failed)" if any(failed) else ""
        return "/".join(f"{each:.0f}" for each in micros) + ratio + failures

    links = args.links or ["none", "city"]
    trials = [Trial(*each) for each in itertools.product(args.requests, args.clients, links, args.proxies)]
    kinds = list({(trial.traffic, phones(trial)) for trial in trials})
    workloads = dict(zip(kinds, rig.cpus.side_by_side(2, write, kinds), strict=True))
    costs = dict(zip(trials, rig.cpus.side_by_side(4, cost, trials), strict=True))
    columns = list(itertools.product(args.clients, links))
    row(f"µs {'/'.join(args.proxies)}", *(" ".join(column) for column in columns))
    for traffic in args.requests:
        row(traffic, *(cell(traffic, *column) for column in columns))
    for workload in workloads.values():
        workload.unlink()


def memory(rig: Rig, args: Namespace) -> None:
    """Growth of resident size for each of 2,000 phones on `city`: connected, at its peak, and after 15 s of rest."""
    count, seconds, rest = args.phones or 2000, args.seconds or 12, 15
    workload = rig.workload(count, seconds, ".*")
    with workload.open("a") as file:
        # One last request keeps each phone connected through its rest.
        last: Report = {"at_ms": (seconds + rest + 1) * 1000, "method": "GET", "path": "/bytes/1", "headers": []}
        last |= {"class": "other", "request_bytes": 0, "response_bytes": 1}
        for phone in range(count):
            print(json.dumps({"phone": phone, **last}), file=file)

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

    trials = list(itertools.product(args.links or ["city"], args.proxies))
    row("KiB a phone", "fresh", "busy", "idle", "failed")
    for (link, proxy), sizes in zip(trials, rig.cpus.side_by_side(16, growth, trials), strict=True):
        row(f"{proxy} {link}", *sizes)
    workload.unlink()
