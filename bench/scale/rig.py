"""Starts a backend, a proxy and phones on loopback, and watches what they use."""

import contextlib
import itertools
import json
import os
import re
import signal
import socket
import subprocess
import time
import urllib.request
from argparse import Namespace
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cpus import Cpus

SERVER_NAME = "api.larkspur.example"
# Phones connect for this long before their workload's clock starts.
WARM_UP_S = 5
# One phone's requests a second in the built-in rush hour.
PHONE_RATE = 8.4
# In a large fleet phones share sockets, so that one system call reads for many.
SOCKETS_A_THREAD = 4

# What the scenarios compare unless told otherwise.
PROXIES = ["edge", "nginx", "haproxy"]
# After a proxy's name, this gives it a cache.
CACHING = "-cache"
# Where the tiles of the app `rides` are.
TILE_PREFIX = "/map"

Report = dict[str, Any]


@dataclass
class Sample:
    """What a process and its children have used so far."""

    at: float
    cpu_s: float
    resident_kib: int

    def cores_since(self, earlier: "Sample") -> float:
        return (self.cpu_s - earlier.cpu_s) / (self.at - earlier.at)


@dataclass(frozen=True)
class Identity:
    """A server's certificate and key, and the root that its clients trust."""

    cert: Path
    key: Path
    root: Path


@dataclass
class Server:
    """A running backend, relay, edge or peer."""

    pid: int
    address: str
    admin: str

    def sample(self) -> Sample:
        return sample(self.pid)

    def move_to(self, cpus: tuple[int, ...]) -> None:
        for task in (task for pid in family(self.pid) for task in Path(f"/proc/{pid}/task").iterdir()):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(task.name), cpus)

    def metric(self, pattern: str) -> float:
        """The sum of the edge's series whose name and labels match."""
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.admin}/metrics") as page:
            series = [line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[:1] != "#"]
        values = [float(value) for name, value in series if re.match(pattern, name)]
        if not values:
            raise LookupError(f"the edge has no metric like {pattern}")
        return sum(values)

    def dropped_packets(self) -> int:
        """How many packets found one of its UDP sockets full."""
        return sum(int(columns[-1]) for columns in udp_sockets(self.address))


class Phones:
    """A running fleet, or a stock client's replay."""

    def __init__(self, process: subprocess.Popen[str], output: Path) -> None:
        self.process, self.output, self.started = process, output, time.monotonic()

    def sample(self) -> Sample:
        return sample(self.process.pid)

    def wait_until(self, seconds: float) -> None:
        """Sleeps until this long after the process started."""
        time.sleep(max(0, self.started + seconds - time.monotonic()))

    def watch(self, proxy: Server) -> list[Sample]:
        """Samples the proxy until the phones have finished."""
        samples = [proxy.sample()]
        while self.process.poll() is None:
            time.sleep(0.2)
            samples.append(proxy.sample())
        return samples

    def report(self) -> Report:
        """Waits for the end. No figure counts if any answer was wrong."""
        self.process.wait()
        report: Report = json.loads(self.output.read_text())
        if report["wrong"]:
            raise RuntimeError(f"{report['wrong']} answers were wrong")
        return report


class Rig:
    """The programs, the CPUs, and a scratch folder with a certificate."""

    def __init__(self, args: Namespace, scratch: Path) -> None:
        """Takes the programs from the flags of scale.py."""
        self.larkwire: Path = args.larkwire.absolute()
        self.lab: Path = args.lab.absolute()
        self.compare: Path = args.compare.absolute()
        self.nginx, self.haproxy = (args.peers.absolute() / name / "bin" / name for name in ("nginx", "haproxy"))
        self.builds: dict[str, Path] = dict(args.build)
        self.edges = {"edge": self.larkwire, **self.builds}
        self.cache_mib: int = args.cache_mib
        self.perf: Path | None = args.perf
        self.scratch = scratch
        self.cpus = Cpus.ours()
        self.self_signed = self_signed(scratch)
        self.long_chain = Identity(*(scratch / "chain" / f"{name}.pem" for name in ("cert", "key", "root")))
        subprocess.run([self.compare, "write-chain", scratch / "chain"], check=True)
        self.numbers = itertools.count(1)

    def can_run(self, kind: str) -> bool:
        """False for the cache of a build that has none."""
        program = self.edges.get(kind.removesuffix(CACHING))
        if not program or not kind.endswith(CACHING):
            return True
        return "--cache" in edge_flags(program)

    @contextlib.contextmanager
    def site(self, kind: str, workers: int, cpus: Cpus, pinned: bool = True) -> Iterator["Site"]:
        """Runs a proxy, with a core for each worker if pinned, until the block ends."""
        with contextlib.ExitStack() as running:
            yield Site(self, running, kind, workers, *(cpus.set_aside(workers) if pinned else (cpus, cpus)))

    def workload(self, phones: int, seconds: int, classes: str) -> Path:
        """Writes the built-in rush hour's requests whose class matches a pattern to a file."""
        path = self.new_file("jsonl")
        command = map_str([self.compare, "write-workload", "--phones", phones, "--seconds", seconds])
        with subprocess.Popen(command, stdout=subprocess.PIPE) as writer, path.open("w") as file:
            subprocess.run(["grep", "-E", f'"class":"({classes})"'], stdin=writer.stdout, stdout=file, check=True)
        return path

    def new_file(self, suffix: str) -> Path:
        return self.scratch / f"{next(self.numbers)}.{suffix}"


class Site:
    """A proxy on some CPUs, and its backend and phones on others. Of the kind `edges`, each worker is a process."""

    def __init__(
        self,
        rig: Rig,
        running: contextlib.ExitStack,
        kind: str,
        workers: int,
        own: Cpus,
        rest: Cpus,
        identity: Identity | None = None,
    ) -> None:
        self.rig, self.running, self.rest = rig, running, rest
        self.identity = identity or rig.self_signed
        self.backend = self.serve(rest, rig.lab, "backend", "--threads", min(8, 1 + workers))
        pems = ["--cert", self.identity.cert, "--key", self.identity.key]
        has_cache = kind.endswith(CACHING)
        kind = kind.removesuffix(CACHING)

        def edge(cpus: Cpus, workers: int) -> Server:
            flags = ["--workers", workers, "--backend", f"http://{self.backend.address}"]
            flags += ["--cache", TILE_PREFIX, "--cache-budget", f"{rig.cache_mib}MiB"] if has_cache else []
            program = rig.edges.get(kind, rig.larkwire)
            flags += {"--hedge"} & edge_flags(program)
            return self.serve(cpus, program, "edge", *pems, *flags, "--ledger", rig.new_file("db"))

        if kind in rig.edges:
            self.proxies = [edge(own, workers)]
        elif kind == "edges":
            self.proxies = [edge(Cpus((core,)), 1) for core in own.cores]
        elif kind == "haproxy":
            self.proxies = [self.haproxy(own, workers)]
        else:
            flags = ["--workers", workers, "--program", rig.nginx, "--backend", self.backend.address]
            flags += ["--cache-mib", rig.cache_mib] if has_cache else []
            self.proxies = [self.serve(own, rig.compare, "serve-nginx", *pems, *flags)]
        self.proxy = self.proxies[0]
        if rig.perf and kind == "edge":
            self.profile(rig.perf)

    def haproxy(self, cpus: Cpus, workers: int) -> Server:
        # It cannot listen on port 0 and say which port it got.
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        pem, config = self.rig.new_file("pem"), self.rig.new_file("cfg")
        pem.write_text(self.identity.cert.read_text() + self.identity.key.read_text())
        values = {"WORKERS": workers, "LISTEN": address, "PEM": pem, "BACKEND": self.backend.address}
        template = Path(__file__).with_name("haproxy.cfg").read_text()
        config.write_text(re.sub(r"@([A-Z]+)@", lambda name: str(values[name[1]]), template))
        process = self.start(cpus, [self.rig.haproxy, "-q", "-db", "-f", config], subprocess.DEVNULL)
        while not udp_sockets(address):
            if process.poll() is not None:
                raise RuntimeError("HAProxy did not start")
            time.sleep(0.05)
        return Server(process.pid, address, address)

    def fleet(self, *flags: object) -> Phones:
        others = [word for proxy in self.proxies[1:] for word in ("--edge", proxy.address)]
        return self.phones([self.rig.larkwire, "fleet", *others], self.proxy, flags)

    def stock(self, *flags: object, link: str = "none") -> Phones:
        """The h3 crate on quinn, behind a relay if there is a link."""
        relay = [self.rig.lab, "link", "--to", self.proxy.address, *link_flags(link)]
        server = self.serve(self.rest, *relay) if link_flags(link) else self.proxy
        return self.phones([self.rig.compare, "replay-stock"], server, flags)

    def profile(self, output: Path) -> None:
        perf = ["perf", "record", "-q", "-g", "-D", WARM_UP_S * 1000, "-o", output, "-p", self.proxy.pid]
        process = self.running.enter_context(subprocess.Popen(map_str(["taskset", "-c", self.rest, *perf])))
        self.running.callback(process.send_signal, signal.SIGINT)

    def phones(self, program: list[object], server: Server, flags: tuple[object, ...]) -> Phones:
        output = self.rig.new_file("json")
        target = ["--edge", server.address, "--ca", self.identity.root, "--server-name", SERVER_NAME, "--json"]
        with output.open("w") as file:
            return Phones(self.start(self.rest, [*program, *target, *flags], file.fileno()), output)

    def serve(self, cpus: Cpus, *command: object) -> Server:
        process = self.start(cpus, [*command, "--listen", "127.0.0.1:0"], subprocess.PIPE)
        addresses = re.findall(r"127\.0\.0\.1:\d+", process.stdout.readline() if process.stdout else "")
        if not addresses:
            raise RuntimeError(f"this did not start: {' '.join(map_str(list(command)))}")
        return Server(process.pid, addresses[0], addresses[-1])

    def start(self, cpus: Cpus, command: list[object], stdout: int) -> subprocess.Popen[str]:
        # Huge pages that are never given back make the phones' cache misses cheaper. The edge runs as it would anywhere.
        pages = {} if command[1] == "edge" else {"MIMALLOC_ALLOW_THP": "2", "MIMALLOC_PURGE_DELAY": "-1"}
        env = {"RUST_LOG": "error", **pages, **os.environ}
        words = map_str(["taskset", "-c", cpus, *command])
        # nginx complains whenever it starts or stops.
        stderr = subprocess.DEVNULL if command[1] == "serve-nginx" else None
        process = self.running.enter_context(subprocess.Popen(words, stdout=stdout, stderr=stderr, text=True, env=env))
        # An edge would drain, and a fleet wait for its requests. nginx needs to stop its workers.
        self.running.callback(
            process.kill if command[0] in (self.rig.lab, *self.rig.edges.values()) else process.terminate
        )
        return process


def self_signed(folder: Path, name: str = SERVER_NAME) -> Identity:
    identity = Identity(folder / "cert.pem", folder / "key.pem", folder / "cert.pem")
    subject = ["-subj", f"/CN={name}", "-addext", f"subjectAltName=DNS:{name}"]
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", str(identity.key)]
    leaf = ["-addext", "basicConstraints=critical,CA:FALSE", "-out", str(identity.cert)]
    subprocess.run(["openssl", "req", "-x509", *subject, *key, *leaf], check=True, capture_output=True)
    return identity


def edge_flags(program: str) -> set[str]:
    """Those that a build knows."""
    usage = subprocess.run([program, "edge", "--help"], check=True, capture_output=True, text=True).stdout
    return set(re.findall(r"--[\w-]+", usage))


def udp_sockets(address: str) -> list[list[str]]:
    """The kernel's rows for the sockets on an address's port."""
    port = f":{int(address.rpartition(':')[2]):04X}"
    rows = (line.split() for line in Path("/proc/net/udp").read_text().splitlines())
    return [columns for columns in rows if columns[1].endswith(port)]


def link_flags(link: str) -> list[str]:
    return [] if link == "none" else ["--link", link]


def sample(root: int) -> Sample:
    ticks, resident = 0, 0
    for pid in family(root):
        stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        ticks += int(stat[11]) + int(stat[12])
        resident += int(stat[21]) * os.sysconf("SC_PAGE_SIZE") // 1024
    return Sample(time.monotonic(), ticks / os.sysconf("SC_CLK_TCK"), resident)


def family(pid: int) -> list[int]:
    children = ""
    for task in Path(f"/proc/{pid}/task").iterdir():
        # A thread may end between the listing and the reading.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            children += (task / "children").read_text()
    return [pid, *(member for child in children.split() for member in family(int(child)))]


def map_str(words: list[object]) -> list[str]:
    return [str(word) for word in words]
