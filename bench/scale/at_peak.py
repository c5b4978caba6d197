#!/usr/bin/env python3
"""Shows second by second what phones on `city` wait for when edges get more than they can serve.

  loss   One of three edges is killed or frozen at a given share of their CPU, and later returns.
  storm  Cold phones all launch within two seconds.
  trips  One edge carries whole trips of an app that marks no request, and is stalled for 1.5 s.
  flood  One edge is offered several times its peak.
  origin One edge has a fast backend, and then one that takes 1 s for everything.

Builds run side by side, each on its own part of the CPUs that this is started on. All have the first one's backend.
Every answer is checked. Loads are found by measuring the first build, and are the same for all.
On few cores, --slowdown gives each worker a part of a core, so that fewer phones fill it.
"""

import argparse
import contextlib
import csv
import itertools
import os
import random
import re
import signal
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from cpus import Cpus
from rig import PHONE_RATE, SERVER_NAME, SOCKETS_A_THREAD, Identity, Phones, Report, Server, map_str, self_signed
from table import row

WARM_UP_S = 6
# A second is calm if the requests that were due in it have these p99s, and none failed.
CALM_SMALL_S, CALM_TILE_S = 0.6, 3.0
# A peak is the best mean of this many seconds in a row.
PEAK_S = 3
# Where the search for a load begins, in phones for each core.
FIRST_GUESS = 1000
SMALL = ("ride", "payment")


@dataclass(frozen=True)
class Build:
    name: str
    edge: Path
    phones: Path


@dataclass
class Run:
    """What the phones saw, and what the edges that were never struck used."""

    report: Report
    # By class and by the second in which they were due. One that failed waits for ever.
    waits: dict[str, dict[int, list[float]]]
    cpu: list[float]
    gauges: list[str]
    resident_mib: int

    def of(self, kinds: tuple[str, ...], seconds: range) -> list[float]:
        return [wait for kind in kinds for second in seconds for wait in self.waits[kind][second]]

    def p99(self, kinds: tuple[str, ...], seconds: range) -> float:
        """Of those that were answered."""
        waits = sorted(wait for wait in self.of(kinds, seconds) if wait < float("inf"))
        return waits[len(waits) * 99 // 100] if waits else float("nan")

    def failed(self, kinds: tuple[str, ...], seconds: range) -> int:
        return self.of(kinds, seconds).count(float("inf"))

    def answers(self, seconds: range) -> float:
        return float(statistics.mean((self.report["answers"] + [0] * seconds.stop)[seconds.start : seconds.stop]))

    def is_calm(self, second: int) -> bool:
        one = range(second, second + 1)
        is_slow = self.p99(SMALL, one) > CALM_SMALL_S or self.p99(("tile",), one) > CALM_TILE_S
        return not is_slow and not self.failed((*SMALL, "tile"), one)

    def calm_after(self, seconds: range) -> str:
        """How long after their start all the rest of these seconds are calm."""
        last = max((second for second in seconds if not self.is_calm(second)), default=seconds.start - 1)
        return "never" if last == seconds[-1] else str(last + 1 - seconds.start)

    def were_phones_late(self) -> bool:
        return bool(self.report["counters"].get("requests_started_late", 0) * 100 > self.report["requests"])

    def share_within(self, kinds: tuple[str, ...], seconds: range, limit: float) -> str:
        waits = self.of(kinds, seconds) or [float("nan")]
        return f"{sum(wait <= limit for wait in waits) / len(waits):.0%}"

    def course(self) -> list[list[object]]:
        rows: list[list[object]] = [["s", "small p99", "payments", "tiles", "failed", "answers", "CPU", "held back"]]
        for second, (cpu, gauges) in enumerate(zip(self.cpu, self.gauges, strict=True)):
            one = range(second, second + 1)
            p99s = (f"{self.p99(kinds, one):.2f}" for kinds in (SMALL, ("payment",), ("tile",)))
            failed = self.failed((*SMALL, "tile"), one)
            rows.append([second, *p99s, failed, round(self.answers(one)), f"{cpu:.0%}", gauges])
        return rows


@dataclass
class Site:
    """One build's backend, edges and phones. A core has --slowdown seats, and a busy loop takes any that no edge has."""

    build: Build
    args: Namespace
    folder: Path
    identity: Identity
    running: contextlib.ExitStack
    seats: list[Cpus] = field(default_factory=list)
    edges: list[Server] = field(default_factory=list)

    def open(self, cpus: Cpus, edges: int, workers: int, delay_ms: int) -> None:
        own, self.rest = cpus.set_aside(-(-edges // self.args.slowdown) * workers)
        self.workers = workers
        groups = [Cpus(own.cores[at : at + workers]) for at in range(0, len(own), workers)]
        self.seats = [group for group in groups for _ in range(self.args.slowdown)]
        flags = "--threads", 1 + workers, "--listen", ANY_PORT, *(["--delay-ms", delay_ms] if delay_ms else [])
        self.backend = self.serve(self.rest, self.args.build[0].edge, "backend", *flags)
        self.edges = [self.start_edge(index, lasting_address()) for index in range(edges)]
        for seat in self.seats[edges:]:
            self.occupy(seat)

    def start(self, cpus: Cpus, *command: object, stdout: int = subprocess.DEVNULL) -> subprocess.Popen[str]:
        env = {"RUST_LOG": "error", **os.environ}
        words = map_str(["taskset", "-c", cpus, *command])
        process = self.running.enter_context(subprocess.Popen(words, stdout=stdout, text=True, env=env))
        self.running.callback(process.kill)
        return process

    def serve(self, cpus: Cpus, *command: object) -> Server:
        process = self.start(cpus, *command, stdout=subprocess.PIPE)
        addresses = re.findall(r"127\.0\.0\.1:\d+", process.stdout.readline() if process.stdout else "")
        if not addresses:
            raise RuntimeError(f"this did not start: {' '.join(map_str(list(command)))}")
        return Server(process.pid, addresses[0], addresses[-1])

    def start_edge(self, index: int, address: str) -> Server:
        flags: list[object] = ["--listen", address, "--admin", ANY_PORT, "--workers", self.workers]
        flags += ["--backend", f"http://{self.backend.address}", "--ledger", self.folder / "ledger.db"]
        flags += ["--cert", self.identity.cert, "--key", self.identity.key]
        return self.serve(self.seats[index], self.build.edge, "edge", *flags)

    def occupy(self, seat: Cpus) -> list[subprocess.Popen[str]]:
        loop = "sh", "-c", "while :; do :; done"
        return [self.start(Cpus((core,)), *loop) for core in seat.cores if self.args.slowdown > 1]

    def phones(self, count: int, seconds: int, *flags: object) -> Phones:
        program, threads = self.build.phones, max(1, len(self.rest) - 1)
        usage = subprocess.run([program, "fleet", "--help"], check=True, capture_output=True, text=True).stdout
        words: list[object] = [program, "fleet", "--edge", ",".join(edge.address for edge in self.edges)]
        words += ["--link", "city", "--threads", threads, "--sockets", SOCKETS_A_THREAD * threads]
        words += ["--waits", self.folder / "waits.csv", *(["--all-waits"] if "--all-waits" in usage else [])]
        words += [] if "--cold" in flags else ["--warm-up-seconds", WARM_UP_S]
        words += ["--no-priority"] if self.args.no_priority else []
        return self.replay(*words, "--phones", count, "--seconds", seconds, *flags)

    def stock_phones(self, count: int, seconds: int) -> list[Phones]:
        """The h3 crate on quinn, in processes that each have a relay for their link."""
        groups = max(1, len(self.rest) // 2)
        relay = self.build.edge, "link", "--link", "city", "--to", self.edges[0].address, "--listen", ANY_PORT
        relays = [self.serve(self.rest, *relay) for _ in range(groups)]
        words = self.args.stock, "replay-stock", "--cold", "--phones", count // groups, "--seconds", seconds
        return [self.replay(*words, "--seed", seed, "--edge", it.address) for seed, it in enumerate(relays)]

    def replay(self, *words: object) -> Phones:
        descriptor, output = tempfile.mkstemp(dir=self.folder)
        trust = "--ca", self.identity.root, "--server-name", SERVER_NAME, "--json"
        process = self.start(self.rest, *words, *trust, stdout=descriptor)
        os.close(descriptor)
        return Phones(process, Path(output))

    def watch(self, phones: Phones, seconds: int, watched: list[Server], start: float = 0) -> Run:
        """Samples the `watched` edges each second from the workload's `start`, as Unix time, and waits for the end."""
        samples, gauges, readers = [], ["" for _ in range(seconds)], []

        def read_gauges(second: int) -> None:
            with contextlib.suppress(LookupError, OSError):
                names = "larkwire_bulk_held_back_ratio", "larkwire_held_back_ratio"
                gauges[second] = "/".join(f"{max(edge.metric(name) for edge in watched):.0%}" for name in names)

        for second in range(seconds + 1):
            sleep_until(start + second)
            samples.append([edge.sample() for edge in watched])
            if second < seconds:
                readers.append(threading.Thread(target=read_gauges, args=[second]))
                readers[-1].start()
        report = phones.report()
        for reader in readers:
            reader.join()
        waits: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
        with (self.folder / "waits.csv").open() as lines:
            for due, wait, kind, answered, *_ in csv.reader(lines):
                second = max(0, int(int(due) / 1000 - start))
                waits[kind][second].append(int(wait) / 1000 if answered == "true" else float("inf"))
        share = self.args.slowdown / self.workers
        cpu = [
            statistics.mean(end.cores_since(began) for began, end in zip(*pair, strict=True)) * share
            for pair in itertools.pairwise(samples)
        ]
        return Run(report, waits, cpu, gauges, max(it.resident_kib for each in samples for it in each) // 1024)

    def began(self, phones: Phones) -> float:
        """The Unix time at which the workload's clock starts. The file of waits is made once the workload has been."""
        while not (self.folder / "waits.csv").exists() and phones.process.poll() is None:
            time.sleep(0.01)
        return time.time() + (0 if "--cold" in map_str([phones.process.args])[0] else WARM_UP_S)


ANY_PORT = "127.0.0.1:0"


@dataclass
class Bench:
    args: Namespace
    scratch: Path
    identity: Identity
    # The builds swap their CPUs from one run to the next.
    orders: Iterator[list[Build]]

    @contextlib.contextmanager
    def site(self, build: Build, cpus: Cpus, edges: int = 1, workers: int = 1, delay_ms: int = 0) -> Iterator[Site]:
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder, contextlib.ExitStack() as running:
            site = Site(build, self.args, Path(folder), self.identity, running)
            site.open(cpus, edges, workers, delay_ms)
            yield site

    def side_by_side(self, trial: Callable[[Cpus, Build], tuple[list[object], Run | None]]) -> None:
        builds, cpus = next(self.orders), Cpus.ours()
        for build, (cells, run) in zip(
            builds, cpus.side_by_side(len(cpus.cores) // len(builds), trial, builds), strict=True
        ):
            row(build.name, *cells, *(["the phones were short of CPU"] if run and run.were_phones_late() else []))
            if run and self.args.seconds_to:
                with self.args.seconds_to.open("a") as file:
                    print(f"\n{build.name}: {cells[0]}\n", file=file)
                    for line in run.course():
                        print("", *line, "", sep="|", file=file)

    def of_first_build(self, measure: Callable[[Cpus, Build], float]) -> float:
        return measure(Cpus.ours(), self.args.build[0])


def lasting_address() -> str:
    """One that the kernel gives to no connection while its edge is dead."""
    lowest = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    while True:
        port = random.randrange(1024, lowest)
        with contextlib.suppress(OSError), socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            tcp.bind(("127.0.0.1", port))
            udp.bind(("127.0.0.1", port))
            return f"127.0.0.1:{port}"


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def stall(edges: list[Server]) -> None:
    for how, pause in ((signal.SIGSTOP, 1.5), (signal.SIGCONT, 0)):
        for edge in edges:
            os.kill(edge.pid, how)
        time.sleep(pause)


def phones_at(bench: Bench, cpus: Cpus, build: Build, share: float) -> float:
    """How many phones take this share of three edges' CPU."""
    count: float = 3 * FIRST_GUESS * share / bench.args.slowdown
    for _ in range(5):
        with bench.site(build, cpus, edges=3) as site:
            phones = site.phones(round(count), 6, "--timeout", 5)
            used = statistics.mean(site.watch(phones, 6, site.edges, site.began(phones)).cpu[2:])
        # A busier worker takes its work in larger batches, so CPU grows more slowly than the load.
        count *= (share / used) ** 1.25
        if abs(used - share) < 0.03:
            break
    return count


def loss(bench: Bench) -> None:
    args = bench.args
    before, away, after = range(2, 6), range(6, 6 + args.away), range(6 + args.away, 16 + args.away)

    def strike(site: Site, start: float, fault: str) -> None:
        victim, *survivors = site.edges
        sleep_until(start + away.start)
        os.kill(victim.pid, signal.SIGKILL if fault.startswith("kill") else signal.SIGSTOP)
        loops = site.occupy(site.seats[0])
        if fault.endswith("stall"):
            stall(survivors)
        sleep_until(start + after.start)
        for loop in loops:
            loop.kill()
        if fault.startswith("kill"):
            site.start_edge(0, victim.address)
        else:
            os.kill(victim.pid, signal.SIGCONT)

    def trial(cpus: Cpus, build: Build, count: int, fault: str) -> tuple[list[object], Run]:
        with bench.site(build, cpus, edges=3) as site:
            phones = site.phones(count, after.stop, "--timeout", 30)
            start = site.began(phones)
            striker = threading.Thread(target=strike, args=[site, start, fault])
            striker.start()
            run = site.watch(phones, after.stop, site.edges[1:], start)
            striker.join()
        cpu = [f"{statistics.mean(run.cpu[it.start : it.stop]):.0%}" for it in (before, away[2:])]
        p99s = [
            "/".join(f"{run.p99(kinds, it):.2f}" for it in (away[:2], away[2:], after)) for kinds in (SMALL, ("tile",))
        ]
        answered = f"{run.answers(away[2:]) / run.answers(before):.0%}"
        calm = run.calm_after(away), run.calm_after(after)
        retries = run.report["counters"].get("retries")
        return [
            f"{fault} at {cpu[0]}",
            count,
            *p99s,
            cpu[1],
            answered,
            *calm,
            run.failed(SMALL, range(after.stop)),
            run.report["failed"],
            retries,
            run.resident_mib,
        ], run

    periods = "first 2 s/rest/after its return"
    names = (
        f"small p99: {periods}",
        "tiles' p99",
        "CPU meanwhile",
        "answers",
        "calm after the loss, s",
        "after the return",
    )
    row("build", "fault", "phones", *names, "failed small", "all failed", "retries", "MiB")
    for percent in args.cpu:
        count = bench.of_first_build(lambda cpus, build: args.phones or phones_at(bench, cpus, build, percent / 100))  # noqa: B023
        for fault, _ in itertools.product(args.faults, range(args.runs)):
            bench.side_by_side(lambda cpus, build: trial(cpus, build, round(count), fault))  # noqa: B023


def storm(bench: Bench) -> None:
    args = bench.args
    count = args.phones or 1875 * args.workers // args.slowdown

    def trial(cpus: Cpus, build: Build, client: str) -> tuple[list[object], Run | None]:
        with bench.site(build, cpus, workers=args.workers) as site:
            empty, run = site.edges[0].sample().resident_kib, None
            if client == "stock":
                groups = site.stock_phones(count, 2)
                most = max(it.resident_kib for group in groups for it in group.watch(site.edges[0]))
                reports = [group.report() for group in groups]
            else:
                phones = site.phones(count, 2, "--cold")
                run = site.watch(phones, 10, site.edges, site.began(phones))
                most, reports = run.resident_mib * 1024, [run.report]
        p99s = (f"{max(it[kind]['p99'] for it in reports) / 1000:.2f}" for kind in ("interactive_ms", "tile_ms"))
        failures = sum((Counter(it["failures"]) for it in reports), Counter[str]()).most_common(2)
        lost = sum(it["failed"] + it["unfinished"] for it in reports)
        return [client, count, *p99s, lost, (most - empty) // count, failures], run

    row("build", "client", "phones", "small p99", "tiles' p99", "failed", "KiB a phone", "failures")
    for client, _ in itertools.product(["larkwire", *(["stock"] if args.stock else [])], range(args.runs)):
        bench.side_by_side(lambda cpus, build: trial(cpus, build, client))  # noqa: B023


def peak_of(bench: Bench, cpus: Cpus, build: Build) -> float:
    """The most answers a second, under a load that rises past them."""
    guess, seconds = 1.5 * FIRST_GUESS * PHONE_RATE / bench.args.slowdown, 15
    for _ in range(3):
        with bench.site(build, cpus) as site:
            phones = site.phones(round(1.5 * guess / PHONE_RATE), seconds, "--ramp-seconds", seconds, "--timeout", 5)
            run = site.watch(phones, seconds, site.edges, site.began(phones))
        best = max(run.answers(range(at, at + PEAK_S)) for at in range(seconds - PEAK_S + 1))
        if best < 1.2 * guess:
            break
        guess = best
    return best


def flood(bench: Bench) -> None:
    args, onset, settled = bench.args, range(8), range(8, 24)

    def trial(cpus: Cpus, build: Build, peak: float, times: float) -> tuple[list[object], Run]:
        with bench.site(build, cpus) as site:
            phones = site.phones(round(times * peak / PHONE_RATE), settled.stop, "--timeout", 15)
            run = site.watch(phones, settled.stop, site.edges, site.began(phones))
        cells: list[object] = [f"{times:g} times {peak:.0f}", f"{run.answers(settled) / peak:.0%}"]
        cells += ["/".join(f"{run.p99(('payment',), it):.2f}" for it in (onset, settled))]
        cells += [run.failed((kind,), range(settled.stop)) for kind in ("payment", "ride")]
        cells += [run.share_within(kinds, settled, CALM_TILE_S) for kinds in (("ride",), ("tile",))]
        return [*cells, f"{statistics.mean(run.cpu[settled.start :]):.0%}", run.resident_mib], run

    served = "rides answered in 3 s", "tiles"
    row("build", "load", "answers", "payments' p99: first 8 s/rest", "failed payments", "rides", *served, "CPU", "MiB")
    peak = bench.of_first_build(lambda cpus, build: args.peak or peak_of(bench, cpus, build))
    for times, _ in itertools.product(args.times, range(args.runs)):
        bench.side_by_side(lambda cpus, build: trial(cpus, build, peak, times))  # noqa: B023


def trips(bench: Bench) -> None:
    args, steady, later = bench.args, range(10, 30), range(35, 50)

    def trial(cpus: Cpus, build: Build, count: int) -> tuple[list[object], Run]:
        with bench.site(build, cpus) as site:
            # No stay begins in a workload's last seconds.
            phones = site.phones(count, later.stop + 10, "--kind", "trips", "--apps", args.apps, "--timeout", 20)
            start = site.began(phones)
            staller = threading.Timer(start + steady.stop - time.time(), stall, [site.edges])
            staller.start()
            run = site.watch(phones, later.stop, site.edges, start)
            staller.join()
        p99s = ("/".join(f"{run.p99(kinds, it):.2f}" for it in (steady, later)) for kinds in (SMALL, ("tile",)))
        offered = len(run.of((*SMALL, "tile"), steady)) / len(steady)
        load = f"{count} phones, {offered:.0f} a second"
        served = f"{run.answers(steady) / offered:.0%}", run.share_within(("tile",), steady, CALM_TILE_S)
        cpu = f"{statistics.mean(run.cpu[steady.start : steady.stop]):.0%}"
        return [load, *p99s, *served, cpu, run.failed(SMALL, range(later.stop)), run.resident_mib], run

    p99s = "small p99: before the stall/from 5 s after it", "tiles' p99"
    row("build", "load", *p99s, "answered", "tiles answered in 3 s", "CPU", "failed small", "MiB")
    for count, _ in itertools.product(args.trip_phones, range(args.runs)):
        bench.side_by_side(lambda cpus, build: trial(cpus, build, count // args.slowdown))  # noqa: B023


def origin(bench: Bench) -> None:
    args, seconds = bench.args, range(10)

    def trial(cpus: Cpus, build: Build, delay_ms: int) -> tuple[list[object], Run]:
        with bench.site(build, cpus, delay_ms=delay_ms) as site:
            phones = site.phones(args.phones or 450 // args.slowdown, seconds.stop)
            run = site.watch(phones, seconds.stop, site.edges, site.began(phones))
        p99s = (f"{run.p99(kinds, seconds):.2f}" for kinds in (SMALL, ("tile",)))
        return [f"{delay_ms} ms", *p99s, run.report["failed"], run.report["counters"].get("retries")], run

    row("build", "the origin takes", "small p99", "tiles' p99", "failed", "retries")
    for delay_ms, _ in itertools.product((0, 1000), range(args.runs)):
        bench.side_by_side(lambda cpus, build: trial(cpus, build, delay_ms))  # noqa: B023


SCENARIOS = {scenario.__name__: scenario for scenario in (loss, storm, trips, flood, origin)}


def build(text: str) -> Build:
    name, _, programs = text.partition("=")
    paths = [Path(program).absolute() for program in programs.split(",")]
    if not name or len(paths) > 2 or not all(path.is_file() for path in paths):
        raise argparse.ArgumentTypeError("expected NAME=PROGRAM or NAME=EDGE,PHONES, with programs that exist")
    return Build(name, paths[0], paths[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--build", type=build, action="append", required=True, metavar="NAME=EDGE[,PHONES]")
    parser.add_argument("--seconds-to", type=Path, metavar="FILE", help="append each run's table of seconds here")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--slowdown", type=int, default=1, metavar="N", help="give each worker 1/N of a core")
    parser.add_argument("--no-priority", action="store_true", help="the app marks no request")
    parser.add_argument("--phones", type=int, help="loss, storm, origin: in place of the measured or usual number")
    faults = ["kill", "freeze", "kill+stall", "freeze+stall"]
    parser.add_argument(
        "--faults", nargs="+", choices=faults, default=faults, help="a stall stops the survivors for 1.5 s"
    )
    parser.add_argument(
        "--cpu", type=int, nargs="+", default=[70, 85], metavar="PERCENT", help="loss: before the fault"
    )
    parser.add_argument("--away", type=int, default=12, metavar="S", help="loss: until the edge returns")
    parser.add_argument("--workers", type=int, default=4, help="storm: 1,875 phones come for each")
    parser.add_argument(
        "--stock", type=Path, metavar="PROGRAM", help="storm: bench's `compare`, for a third party's phones"
    )
    parser.add_argument("--trip-phones", type=int, nargs="+", default=[3800], metavar="N", help="trips: how many")
    parser.add_argument("--apps", default="rides", help="trips: as for `larkwire fleet`")
    parser.add_argument("--times", type=float, nargs="+", default=[3, 10], help="flood: multiples of the peak")
    parser.add_argument("--peak", type=float, help="flood: answers a second, in place of the measured peak")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        orders = itertools.cycle([args.build, args.build[::-1]])
        bench = Bench(args, Path(scratch), self_signed(Path(scratch)), orders)
        for name in args.scenarios:
            SCENARIOS[name](bench)


if __name__ == "__main__":
    main()
