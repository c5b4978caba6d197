"""Turns the results of many machines into one table of where the time went."""

import itertools
import statistics
from collections.abc import Callable

from rig import Report
from table import lost, row, wait
from trips import SETTLE_S

NEVER_MS = 1e9
# The requests between two points of a curve count as spread evenly, in this many parts.
SLICES = 8
BUSY_PERCENT = (0, 50, 70, 80, 90, 97, 101)

Figure = Callable[[Report], float]


def answers_a_second(site: Report) -> float:
    return float(statistics.fmean(site["report"]["answers"][SETTLE_S : site["seconds"]]))


def share_of_time(*names: str) -> Figure:
    return lambda site: float(100 * sum(site["used_s"][name] for name in names) / site["used_s"]["wall"])


def micros_an_answer(site: Report) -> float:
    return share_of_time("user", "kernel")(site) * 1e4 / answers_a_second(site)


def small_p99(site: Report) -> float:
    return float(site["report"]["interactive_ms"]["p99"])


WAITS: dict[str, Callable[[Report], Report]] = {
    "A launch's first answer": lambda report: report["trips"]["launch"]["first_answer_ms"],
    "A restart's first answer": lambda report: report["trips"]["restart"]["first_answer_ms"],
    "Small requests": lambda report: report["interactive_ms"],
    "Small requests, once connected": lambda report: report["trips"]["connected_small_ms"],
    "Payments": lambda report: report["payment_ms"],
    "Tiles": lambda report: report["tile_ms"],
}

BY_MACHINE: dict[str, Figure] = {
    "The edge is ready, ms": lambda site: site["ready_s"] * 1e3,
    "99% of launches have an answer, ms": lambda site: site["report"]["trips"]["launch"]["first_answer_ms"]["p99"],
    "Small requests' p99, ms": small_p99,
    "Payments' p99, ms": lambda site: site["report"]["payment_ms"]["p99"],
    "Tiles' p99, ms": lambda site: site["report"]["tile_ms"]["p99"],
    "The last answer, s": lambda site: len(site["report"]["answers"]),
    "The edge's CPU for an answer, µs": micros_an_answer,
}

CAUSES: dict[str, Figure] = {
    "Computing, % of the edge's core": share_of_time("user"),
    "In the kernel, sending and receiving, %": share_of_time("kernel"),
    "Of that, passing packets to the phones on loopback, %": share_of_time("interrupts"),
    "Waiting for the disk, %": share_of_time("disk"),
    "Waiting for the host to run it, %": share_of_time("stolen"),
    "Waiting for packets and timers, %": share_of_time("idle"),
    "Answers a second": answers_a_second,
    "CPU for an answer, µs": micros_an_answer,
    "A fixed piece of work, ms": lambda site: site["probe_s"] * 1e3,
    "A round trip to the ledger, ms": lambda site: site["ledger_round_trip_s"] * 1e3,
    "The phones' CPU, % of a core": share_of_time("phones"),
    "Requests that phones started late": lambda site: site["report"]["counters"].get("requests_started_late", 0),
    "Packets that found the edge's socket full": lambda site: site["dropped_packets"],
    "The edge's memory, MiB": lambda site: site["edge_mib"],
    "Rides' p50, ms": lambda site: site["report"]["ride_ms"]["p50"],
    "Payments' p50, ms": lambda site: site["report"]["payment_ms"]["p50"],
    "Small requests' p99, ms": small_p99,
}


def print_table(sites: list[Report]) -> None:
    reports = [site["report"] for site in sites]
    totals = {
        "edges": len(sites),
        "phones": sum(site["phones"] for site in sites),
        "requests": sum(report["requests"] for report in reports),
        "answers a second": sum(map(answers_a_second, sites)),
        "payments a second": sum(site["report"]["payment_ms"]["count"] / site["seconds"] for site in sites),
        "failed or unfinished": sum(map(lost, reports)),
        "wrong": sum(report["wrong"] for report in reports),
    }
    print(", ".join(f"{count:,.0f} {name}" for name, count in totals.items()))

    heading("All requests, ms", "Typical", "Slowest 1%")
    for name, pick in WAITS.items():
        row(name, *(wait(percentile([pick(report) for report in reports], slower)) for slower in (0.5, 0.01)))
    for name, kind in (("small requests", "interactive_ms"), ("tiles", "tile_ms")):
        floors = (statistics.median(report["floor"][kind][at] for report in reports) for at in ("p50", "p99"))
        row(f"The link's floor for {name}", *map(wait, floors))

    heading("By machine", "Half", "90%", "The last")
    for name, figure in BY_MACHINE.items():
        values = sorted(map(figure, sites))
        row(name, *(wait(values[min(len(values) - 1, int(len(values) * share))]) for share in (0.5, 0.9, 1)))

    ordered = sorted(sites, key=small_p99)
    tail = max(1, len(ordered) // 10)
    heading("Means, by small requests' p99", "The first 90%", "The last 10%", "The last")
    for name, figure in CAUSES.items():
        groups = ordered[:-tail] or ordered, ordered[-tail:], ordered[-1:]
        row(name, *(wait(statistics.fmean(map(figure, group))) for group in groups))

    heading("Medians, by how busy the core was", "Machines", "Small p99, ms", "Tiles' p99, ms", "Retries")
    for low, high in itertools.pairwise(BUSY_PERCENT):
        if group := [site["report"] for site in sites if low <= 100 - share_of_time("idle")(site) < high]:
            p99s = (statistics.median(it[kind]["p99"] for it in group) for kind in ("interactive_ms", "tile_ms"))
            retries = statistics.median(it["counters"]["retries"] for it in group)
            row(f"{low} to {min(high, 100)}%", len(group), *map(wait, p99s), wait(retries))


def heading(*cells: str) -> None:
    print()
    row(*cells)
    row(*("---" for _ in cells))


def percentile(distributions: list[Report], slower: float) -> float:
    """The wait that this share of all the machines' requests exceeded."""
    allowed = slower * sum(waits["count"] for waits in distributions)
    left = float(sum(waits["count"] for waits in distributions))
    steps = []
    for waits in distributions:
        for (low, above), (high, beyond) in itertools.pairwise(waits["curve"]):
            count = (above - beyond) * waits["count"] / SLICES
            steps += [(low + (high - low) * (part + 1) / SLICES, count) for part in range(SLICES)]
    for ms, count in sorted(steps):
        left -= count
        if left <= allowed:
            return float(ms)
    return NEVER_MS
