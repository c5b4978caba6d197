"""The processes of one scene, on a loopback network of their own."""

import asyncio
import contextlib
import ctypes
import json
import math
import os
import re
import secrets
import signal
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from guards import AREAS, Guards
from record import Json
from relay import Relay

PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)
# No step takes this long, even on a busy machine.
PATIENCE = 180
EDGES, BACKENDS = 3, 3
# What a gateway's routes put before each path.
REWRITE = "/v2"
# What guarded edges put in each response, and take out of it.
FRAME_OPTIONS, HIDDEN = ["x-frame-options", "DENY"], "x-empty"
EDGE, LINK, ADMIN, BACKEND, GATHERER, CELLULAR = 21001, 21002, 21003, 21004, 21005, 21006


@dataclass(frozen=True)
class Programs:
    larkwire: str
    actors: str
    cluster: str


def die_with_parent() -> None:
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def set_up_child() -> None:
    die_with_parent()
    # In the audit's own session, a paused process gets SIGHUP if the shell that started the audit exits.
    os.setsid()
    # A write past the limit on a file's size then only fails, as on a full disk.
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)


async def run(*command: str | Path, check: bool = True) -> str:
    pipe = asyncio.subprocess.PIPE
    child = await asyncio.create_subprocess_exec(*command, stdout=pipe, stderr=pipe, preexec_fn=die_with_parent)
    output, errors = await child.communicate()
    if check and child.returncode:
        raise RuntimeError(f"{' '.join(map(str, command[:4]))} failed: {errors.decode()[-600:]}")
    return output.decode().strip()


class Process:
    def __init__(self, folder: Path, name: str, command: Sequence[str], listens: tuple[str, int] | None) -> None:
        self.name, self.command, self.listens = name, list(command), listens
        self.log = folder / f"{name}.log"
        self.witnesses = folder / f"{name}.witnesses"
        self.child: asyncio.subprocess.Process | None = None

    async def spawn(self, *flags: str) -> asyncio.subprocess.Process:
        env = {**os.environ, "LARKWIRE_WITNESS": str(self.witnesses)}
        with self.log.open("ab") as log:
            return await asyncio.create_subprocess_exec(
                *self.command, *flags, stdout=log, stderr=log, env=env, preexec_fn=set_up_child
            )

    async def start(self) -> None:
        self.child = await self.spawn()
        async with asyncio.timeout(PATIENCE):
            while self.listens:
                if self.has_died():
                    raise RuntimeError(f"{self.name} did not start: {self.log.read_text()[-600:]}")
                with contextlib.suppress(OSError):
                    (await asyncio.open_connection(*self.listens))[1].close()
                    return
                await asyncio.sleep(0.1)

    def has_died(self) -> bool:
        return self.child is not None and self.child.returncode is not None

    def send(self, number: signal.Signals) -> None:
        if self.child is None or self.has_died():
            raise RuntimeError(f"{self.name} has ended unasked: see {self.log}")
        self.child.send_signal(number)

    async def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send(number)
        child, self.child = self.child, None
        assert child
        await asyncio.wait_for(child.wait(), PATIENCE)


@dataclass(frozen=True)
class Setup:
    # Flags for `larkwire link`. With none, UDP is blocked and phones use TCP.
    link: str | None
    # Phones can use TCP, even though there is a link.
    tcp: bool = field(default=False, kw_only=True)
    # Phones dial the edges themselves, and so all have one IP address. A link gives each connection its own.
    direct: bool = field(default=False, kw_only=True)
    # With none, the ledger is on SQLite.
    shards: int = 0
    gatherers: bool = False
    # So many edges reach backends and PostgreSQL through a relay.
    relayed: int = 0
    released: bool = False
    # Routes declare `backend_reads_body_first`.
    reads_first: bool = False
    # The operator exports the backends' records as CSV, and not as JSON.
    csv: bool = False
    retention: str = "24h"
    memory_mib: int = 1024
    connection_mib: int = 128
    blocked_streams: int = 512
    table_bytes: int = 16384
    # Of each HTTP/2 stream to a backend.
    backend_window: int = 1 << 20
    cache: bool = False
    # Each route of each edge takes so many writes a second, from each address.
    rate_limit: int = 0
    # Apps list only the first edge, and learn of the others.
    directory: bool = False
    # Each edge has a second link, which phones know as another network.
    two_networks: bool = False
    idle_timeout: str | None = None
    # Backends keep a table of attempts, and routes have a `settle_path`.
    settles: bool = False
    # Routes compress, rewrite their prefix and set a header. Pools are sticky, and purges go by a list.
    gateway: bool = False
    # The edges of the directory are in one city, and share their caches.
    shares: bool = False
    # Some maps are behind guards, and routes change their responses' headers.
    guards: bool = False
    # The first shard and edge are in one region, and the rest in another. The third shard is a spare.
    regions: bool = False
    workers: int = 2


class System:
    def __init__(self, folder: Path, setup: Setup, new: Programs, released: Programs, seed: int) -> None:
        self.folder, self.setup, self.new, self.released, self.seed = folder, setup, new, released, seed
        self.network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
        self.edges: list[Process] = []
        self.backends: list[Process] = []
        self.links: list[Process] = []
        self.cellular_links: list[Process] = []
        self.gatherers: list[Process] = []
        # What the edges' next reload gives them.
        self.members = list(range(BACKENDS))
        self.canary_percent = 0
        self.rate_limit = setup.rate_limit
        self.fronts = [Relay() for _ in range(EDGES)]
        self.behind = Relay()
        # Stands for the DNS names of the second region's servers.
        self.names = Relay()
        self.guards = Guards(folder) if setup.guards else None
        self.ledger = [str(folder / "ledger.db")]
        self.shards_in_use = 1 if setup.released else max(setup.shards, 1)
        self.peaks: dict[str, float] = {}
        self.totals: dict[tuple[int, str], float] = {}
        self.faults: list[Json] = []

    def host(self, index: int) -> str:
        return f"{self.network}.{100 + index}"

    def addresses(self) -> str:
        port = EDGE if self.setup.direct else LINK
        return ",".join(f"{self.host(index)}:{port}" for index in range(1 if self.setup.directory else EDGES))

    def list_edges(self, indices: Iterable[int]) -> None:
        draft = self.folder / "edges.new"
        cities = 1 if self.setup.shares else 2
        draft.write_text("".join(f"{self.host(index)}:{LINK} city{index % cities} zone{index}\n" for index in indices))
        draft.replace(self.folder / "edges.txt")

    def processes(self) -> list[Process]:
        return [*self.edges, *self.backends, *self.links, *self.cellular_links, *self.gatherers]

    @contextlib.contextmanager
    def fault(self, name: str, pid: int | None = None) -> Iterator[None]:
        """Writes down when a fault begins and ends."""
        fault = {"name": name, "pid": pid, "start": time.time(), "end": math.inf}
        self.faults.append(fault)
        yield
        fault["end"] = time.time()

    async def cluster(self, *words: str | int) -> str:
        return await run(self.new.cluster, self.folder / "cluster", *map(str, words))

    async def operate(self, *words: str | Path, check: bool = True) -> str:
        ledger = " ".join(self.ledger[: self.shards_in_use])
        return await run("env", f"LARKWIRE_LEDGER={ledger}", self.new.larkwire, "ledger", *words, check=check)

    async def start(self) -> None:
        folder, setup = self.folder, self.setup
        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
        extensions = "-addext subjectAltName=DNS:localhost,DNS:api.example.com -addext basicConstraints=CA:FALSE"
        files = ["-keyout", str(folder / "key.pem"), "-out", str(folder / "cert.pem")]
        await run("openssl", *request.split(), *extensions.split(), *files)
        if setup.shards:
            self.ledger = (await self.cluster("up", "--shards", setup.shards, "--owner", os.getpid())).split()
            if setup.regions:
                await self.place_shards()
            program = (self.released if setup.released else self.new).larkwire
            await run(program, "ledger", "init", *(f"--ledger={url}" for url in self.ledger[: self.shards_in_use]))
        if setup.gatherers:
            account, hosts, database = split_url(self.ledger[0])
            for index, host in enumerate(hosts):
                flags = [f"--ledger={account}@{host}/{database}", f"--listen={self.host(index)}:{GATHERER}"]
                command = [self.new.larkwire, "ledger", "gather", *flags]
                self.gatherers.append(Process(folder, f"gatherer{index}", command, None))
        for index in range(BACKENDS):
            host = self.host(index)
            runs = str(folder / f"runs-{index}.jsonl")
            command = [self.new.actors, "backend", f"{host}:{BACKEND}", runs, str(setup.backend_window)]
            if setup.settles:
                (folder / "attempts").mkdir(exist_ok=True)
                command.append(str(folder / "attempts"))
            self.backends.append(Process(folder, f"backend{index}", command, (host, BACKEND)))
        for index in range(EDGES):
            host = self.host(index)
            await self.configure(index)
            program = (self.released if setup.released else self.new).larkwire
            command = [program, "edge", f"--config={folder}/edge{index}.toml"]
            self.edges.append(Process(folder, f"edge{index}", command, (host, EDGE)))
            if setup.link is None or setup.tcp:
                await self.fronts[index].add(host, f"{host}:{EDGE}", LINK)
            if setup.link:
                command = [self.new.larkwire, "link", "--workers=1", f"--to={host}:{EDGE}", *setup.link.split()]
                flags = [f"--listen={host}:{LINK}", f"--seed={self.seed + index}"]
                self.links.append(Process(folder, f"link{index}", [*command, *flags], None))
                if setup.two_networks:
                    flags = [f"--listen={host}:{CELLULAR}", f"--seed={self.seed + EDGES + index}"]
                    self.cellular_links.append(Process(folder, f"cellular{index}", [*command, *flags], None))
        if setup.directory:
            self.list_edges(range(EDGES))
        if setup.gateway:
            (folder / "purges.txt").touch()
        for process in [*self.backends, *self.links, *self.cellular_links, *self.edges, *self.gatherers]:
            await process.start()

    async def place_shards(self) -> None:
        for url, region in zip(self.ledger, ("eu", "us", "us"), strict=True):
            primary = url.replace("//larkwire:", "//postgres:") + "&target_session_attrs=read-write"
            await run("psql", primary, f"--command=ALTER DATABASE larkwire SET larkwire.region = '{region}'")
        account, hosts, database = split_url(self.ledger[1])
        names = [await self.names.add(self.host(EDGES), host) for host in hosts]
        self.ledger[1] = f"{account}@{','.join(names)}/{database}"
        self.shards_in_use = 2

    async def configure(self, index: int) -> None:
        setup, host = self.setup, self.host(index)
        backends = [f"{self.host(backend)}:{BACKEND}" for backend in self.members]
        ledger = self.ledger[: self.shards_in_use]
        if index < setup.relayed:
            backends = [await self.behind.add(host, backend) for backend in backends]
            for shard, url in enumerate(ledger if setup.shards else []):
                account, hosts, database = split_url(url)
                ledger[shard] = f"{account}@{','.join([await self.behind.add(host, to) for to in hosts])}/{database}"
        text = f"""
            listen = "{host}:{EDGE}"
            admin = "{host}:{ADMIN}"
            cert = "cert.pem"
            key = "key.pem"
            workers = {setup.workers}
            key_retention = "{setup.retention}"
            access_log = {json.dumps(index == 0)}
            memory_budget = "{setup.memory_mib}MiB"
            ledger = {json.dumps(ledger if len(ledger) > 1 else ledger[0])}
            http3.connection_memory = "{setup.connection_mib}MiB"
            http3.blocked_streams = {setup.blocked_streams}
            http3.table_bytes = {setup.table_bytes}
        """
        if setup.idle_timeout:
            text += f'http3.idle_timeout = "{setup.idle_timeout}"\n'
        if setup.directory:
            text += f'directory = "edges.txt"\nlisted_as = "{host}:{LINK}"\n'
        if setup.regions:
            text += f'region = "{"us" if index else "eu"}"\n'
        if setup.shares:
            text += "share_cache = true\n"
        if setup.cache:
            text += 'cache_budget = "1MiB"\n'  # So that responses are evicted too.
        if setup.gateway:
            text += 'purge_list = "purges.txt"\npool.http.sticky = true\npool.h2c.sticky = true\n'
        for pool in ("http", "h2c"):
            text += f"pool.{pool}.backends = {json.dumps([f'{pool}://{backend}' for backend in backends])}\n"
        more = "refused_statuses = [401]\n" + "backend_reads_body_first = true\n" * setup.reads_first
        more += "cache = true\n" * setup.cache
        more += "hedge = true\nbackend_is_direct = true\n"
        if setup.gateway:
            more += 'compress = true\nrequest_headers = { set = { x-asked-for = "${target}" } }\n'
        if setup.guards:
            name, value = FRAME_OPTIONS
            more += f'response_headers = {{ set = {{ {name} = "{value}" }}, remove = ["{HIDDEN}"] }}\n'
        if self.rate_limit:
            more += f'rate_limit = {{ requests = {self.rate_limit}, per = "1s", by = "address", writes_only = true }}\n'
        for pool, other in (("http", "h2c"), ("h2c", "http")):
            canary = f'[[route.canary]]\npool = "{other}"\npercent = {self.canary_percent}\n'
            rest = more + f'settle_path = "/{pool}/settle"\n' * setup.settles + canary * bool(self.canary_percent)
            routes = {f"/{pool}": "require_key = false", f"/{pool}/pay": "require_key = true"}
            if setup.guards:
                routes |= {f"/{pool}/maps/{area}": guard for area, guard in AREAS.items()}
                text += f'[[route]]\npath = "/{pool}/maps/closed"\nrespond = {{ status = 404 }}\n'
                # A second way to every area.
                maps = f"{REWRITE * setup.gateway}/{pool}/maps"
                text += f'[[route]]\npath = "/{pool}/public"\npool = "{pool}"\nrewrite_prefix = "{maps}"\n{rest}'
            for path, guard in routes.items():
                rewrite = f'rewrite_prefix = "{REWRITE}{path}"\n' * setup.gateway
                text += f'[[route]]\npath = "{path}"\npool = "{pool}"\n{guard}\n{rewrite}{rest}'
        (self.folder / f"edge{index}.toml").write_text(text)

    async def ask_admin(self, index: int, request: str) -> str:
        reader, writer = await asyncio.open_connection(self.host(index), ADMIN)
        with contextlib.closing(writer):
            writer.write(f"{request} HTTP/1.0\r\n\r\n".encode())
            return (await reader.read()).decode()

    async def shards_up(self, index: int) -> int:
        metrics = await self.ask_admin(index, "GET /metrics")
        return len(re.findall(r"^larkwire_ledger_shard_up.* 1$", metrics, re.MULTILINE))

    async def watch(self) -> None:
        """Keeps the peaks of each edge's gauges and of its resident memory, and the last value of its counters."""
        while True:
            await asyncio.gather(asyncio.sleep(0.5), *map(self.sample, range(EDGES)))

    async def sample(self, index: int) -> None:
        edge = self.edges[index]
        if not edge.child or edge.command[0] != self.new.larkwire:
            return
        pid, values = edge.child.pid, dict[str, float]()
        with contextlib.suppress(OSError, IndexError):
            values["resident"] = 1024 * int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])
            async with asyncio.timeout(1):
                text = await self.ask_admin(index, "GET /metrics")
            for line in text.splitlines():
                if line.startswith("larkwire_"):
                    name = line.split("{")[0].split()[0].removeprefix("larkwire_")
                    values[name] = values.get(name, 0) + float(line.split()[-1])
            values["charged"] = sum(v for name, v in values.items() if "memory_" in name and "budget" not in name)
        for name, value in values.items():
            if name.endswith("_total"):
                self.totals[pid, name] = value
            else:
                self.peaks[name] = max(value, self.peaks.get(name, 0))

    def facts(self) -> Json:
        totals: Counter[str] = Counter()
        for (_, name), value in self.totals.items():
            totals[name] += int(value)
        logs = {process.name: process.log.read_text(errors="replace") for process in self.processes()}
        return {
            "faults": self.faults,
            "voids": sum(not row.stat().st_size for row in self.folder.glob("attempts/*.jsonl")),
            "seed": self.seed,
            "ejections": [found for edge in self.edges for found in ejections(logs[edge.name])],
            "peaks": self.peaks,
            "totals": totals,
            "crashed": {p.name: p.has_died() or "panicked" in logs[p.name] for p in self.processes()},
            "leaked": {edge.name: "SECRET" in logs[edge.name] for edge in self.edges},
        }

    async def stop(self) -> None:
        for process in self.processes():
            if process.child and not process.has_died():
                await process.stop()
        if (self.folder / "cluster/cluster.json").exists():
            await self.cluster("down")
            await run("rm", "-rf", *self.folder.glob("cluster/node*/*/"))


def ejections(log: str) -> list[tuple[float, int, str]]:
    """When, which backend and why."""
    found = re.findall(r'^(\S+) .* a backend was ejected backend=".*?(\d):\d+" cause="(.*?)"', log, re.MULTILINE)
    return [(datetime.fromisoformat(at).timestamp(), int(backend), cause) for at, backend, cause in found]


def split_url(url: str) -> tuple[str, list[str], str]:
    account, rest = url.split("@")
    hosts, database = rest.split("/")
    return account, hosts.split(","), database
