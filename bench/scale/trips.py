"""What whole trips cost an edge and its peers, with and without a cache. Handshakes count."""

import contextlib
from argparse import Namespace

from costs import swap_cores
from rig import SOCKETS_A_THREAD, Phones, Report, Rig, Server, Site, link_flags
from table import lost, row, waits

# By this time every phone has launched its app, and a cache has filled.
SETTLE_S = 35
# One app has one map, as the phones of one city's edge do.
TRIPS = ["--kind", "trips", "--apps", "rides"]


def cache(rig: Rig, args: Namespace) -> None:
    """CPU on one worker for 300 phones on whole trips, with and without a cache. The proxies swap cores."""
    seconds = args.seconds or 30
    wanted = args.proxies or [kind for name in ("edge", *rig.builds, "nginx") for kind in (name, f"{name}-cache")]
    proxies = [kind for kind in wanted if rig.can_run(kind)]
    for kind in sorted(set(wanted) - set(proxies)):
        print(f"{kind} is left out: that build has no --cache.")
    row("link", "proxy", "µs an answer", "over the last", "kB sent", "hits", "cancelled", "failed", "small", "tile")
    for link in args.links or ["clean", "city"]:
        own, rest = rig.cpus.set_aside(len(proxies))
        with contextlib.ExitStack() as running:
            sites = [Site(rig, running, kind, 1, own, rest, rig.long_chain) for kind in proxies]
            # One seed gives every proxy the same requests.
            flags = ["--phones", args.phones or 300, "--seed", args.seed, *link_flags(link)]
            flags += ["--kind", "trips", "--apps", args.apps, "--tile-percent", args.tile_percent]
            groups = [site.fleet("--seconds", SETTLE_S + seconds + 1, *flags) for site in sites]
            groups[0].wait_until(SETTLE_S)
            used = swap_cores(sites, own, groups, seconds)
            reports = [group.report() for group in groups]
        micros = [cpu_s * 1e6 / answers(report, seconds) for cpu_s, report in zip(used, reports, strict=True)]
        for kind, each, report in zip(proxies, micros, reports, strict=True):
            # A proxy that overruns its link, or has tiles cancelled half sent, does more for each answer.
            kilobytes_each = report["link_bytes"]["down"] / 1e3 / sum(report["answers"])
            costs = f"{each:.0f}", f"{each / micros[-1]:.2f}", f"{kilobytes_each:.0f}"
            hits = report["counters"].get("answers_from_a_cache", 0) / answered_tiles(report)
            row(link, kind, *costs, f"{hits:.0%}", *outcome(report))


def trips(rig: Rig, args: Namespace) -> None:
    """Phones on whole trips on `city` for each core that an edge of 4 workers uses: 1,000 a worker."""
    seconds, workers = args.seconds or 30, args.workers or 4
    count = args.phones or 1000 * workers
    row("proxy", "phones", "cores edge/phones/backend", "phones a core", "cancelled", "failed", "small", "tile")
    for kind in args.proxies or ["edge-cache" if rig.can_run("edge-cache") else "edge"]:
        with contextlib.ExitStack() as running:
            site = Site(rig, running, kind, workers, *rig.cpus.set_aside(workers), rig.long_chain)
            threads = args.threads or max(1, len(site.rest) - workers // 2)
            flags = ["--threads", threads, "--sockets", SOCKETS_A_THREAD * threads, "--seed", args.seed]
            flags += ["--phones", count, "--link", "city"]
            phones = site.fleet(*TRIPS, "--seconds", SETTLE_S + seconds + 1, *flags)
            parts: list[Server | Phones] = [site.proxy, phones, site.backend]
            phones.wait_until(SETTLE_S)
            before = [part.sample() for part in parts]
            phones.wait_until(SETTLE_S + seconds)
            cores = [part.sample().cores_since(start) for part, start in zip(parts, before, strict=True)]
            report = phones.report()
        row(kind, count, "/".join(f"{each:.2f}" for each in cores), round(count / cores[0]), *outcome(report))


def answers(report: Report, seconds: int) -> int:
    """The right answers in the time that is measured."""
    return max(1, int(sum(report["answers"][SETTLE_S : SETTLE_S + seconds])))


def answered_tiles(report: Report) -> int:
    return max(1, int(report["tile_ms"]["count"] - report["tile_ms"]["unanswered"] - report.get("cancelled", 0)))


def outcome(report: Report) -> tuple[str, int, str, str]:
    cancelled = report.get("cancelled", 0) / report["requests"]
    return f"{cancelled:.1%}", lost(report), waits(report, "interactive"), waits(report, "tile")
