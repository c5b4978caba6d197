"""Many small edges on one PostgreSQL ledger, a backend with a table of attempts, a distant link, and payers.

The backend and the link run as processes of their own: this file, with `backend` or `link` as its first word.
"""

import asyncio
import collections
import json
import os
import random
import re
import ssl
import subprocess
import sys
import time
import urllib.request
import uuid
from pathlib import Path
from types import SimpleNamespace

PG = max(Path("/usr/lib/postgresql").glob("*/bin"))


async def read_message(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin1").split("\r\n")[:-2]
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    return first.split(" "), headers, await reader.readexactly(int(headers.get("content-length", 0)))


async def serve_backend(number):
    """Keeps the contract of settling. Payments and questions share `pool` database connections, for `ms` each."""
    state = {"is_down": False, "pool": 32, "ms": 1, "tile_ms": 0}
    pool = [asyncio.Semaphore(state["pool"])]
    attempts, results, counts, asked = set(), {}, collections.Counter(), collections.Counter()

    async def answer(target, headers, body):
        if target == "/state":
            change = json.loads(body or "{}")
            state.update(change)
            if "pool" in change:
                pool[0] = asyncio.Semaphore(state["pool"])
            report = {**counts, "claims_asked": len(asked), "most_asked": max(asked.values(), default=0)}
            return 200, "", json.dumps(report).encode()
        if "larkwire-payment" not in headers:
            await asyncio.sleep(state["tile_ms"] / 1000 if target.startswith("/tiles") else 0)
            return 200, "", b"ok"
        if state["is_down"]:
            counts["failed"] += 1
            return 500, "", b"no database"
        counts["waiting"] += 1
        async with pool[0]:
            await asyncio.sleep(state["ms"] / 1000)
        counts["waiting"] -= 1
        payment = headers["larkwire-payment"]
        if target == "/settle":
            attempt = headers["larkwire-settle"]
            counts["questions"] += 1
            asked[attempt] += 1
            attempts.add(attempt)
            if payment not in results:
                return 204, f"larkwire-void: {attempt}\r\n", b""
        else:
            attempt = headers["larkwire-attempt"]
            if attempt in attempts or payment in results:
                counts["conflicts"] += 1
                return 409, "", b""
            attempts.add(attempt)
            counts["charges"] += 1
            results[payment] = attempt, headers["idempotency-key"].encode().ljust(state.get("bytes", 0))
        return 201, f"larkwire-result: {results[payment][0]}\r\n", results[payment][1]

    async def serve(reader, writer):
        try:
            while True:
                (_, target, _), headers, body = await read_message(reader)
                status, fields, body = await answer(target, headers, body)
                length = "" if status == 204 else f"content-length: {len(body)}\r\n"
                writer.write(f"HTTP/1.1 {status} X\r\n{fields}{length}\r\n".encode() + body)
        except (OSError, asyncio.IncompleteReadError):
            writer.close()

    await (await asyncio.start_server(serve, "127.0.0.1", number, backlog=4096)).serve_forever()


async def serve_link(settings, *numbers):
    """Passes TCP from 127.0.0.2 to the same ports of 127.0.0.1. The file has the round trip, its jitter and its stalls."""
    loop, link = asyncio.get_running_loop(), {}

    def delay():
        stall = link["stall_ms"] * (random.random() < link["stall_share"])
        return (link["ms"] / 2 + random.random() * link["jitter_ms"] / 2 + stall) / 1000

    class End(asyncio.Protocol):
        def __init__(self, other=None):
            self.other, self.out, self.line, self.due = other, None, collections.deque(), 0

        def connection_made(self, transport):
            self.out = transport
            if self.other is None:
                transport.pause_reading()
                self.task = loop.create_task(self.dial(transport.get_extra_info("sockname")[1]))

        async def dial(self, number):
            await asyncio.sleep(2 * delay())
            try:
                _, self.other = await loop.create_connection(lambda: End(self), "127.0.0.1", number)
                self.out.resume_reading()
            except OSError:
                self.out.abort()

        def data_received(self, data):
            self.due = max(self.due, loop.time() + delay())
            self.line.append(data)
            loop.call_at(self.due, self.deliver)

        def deliver(self):
            data = self.line.popleft()
            if self.other and not self.other.out.is_closing():
                self.other.out.write(data) if data else self.other.out.close()

        def connection_lost(self, _):
            self.data_received(b"")

    link.update(json.loads(Path(settings).read_text()))
    for number in numbers:
        await loop.create_server(End, "127.0.0.2", int(number), backlog=4096, reuse_port=True)
    while True:
        await asyncio.sleep(0.1)
        link.update(json.loads(Path(settings).read_text()))


if __name__ == "__main__":
    asyncio.run(serve_backend(int(sys.argv[2])) if sys.argv[1] == "backend" else serve_link(*sys.argv[2:]))

import rig


def fetch(url, body=None):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body, 60) as response:
        return response.read().decode()


class Till:
    def __init__(self):
        self.port = rig.port()
        self.url = f"http://127.0.0.1:{self.port}"
        self.process = rig.start(sys.executable, __file__, "backend", self.port)
        rig.await_port(self.port, self.process)

    def set(self, **change):
        """Also gives its counts."""
        return collections.Counter(json.loads(fetch(self.url + "/state", json.dumps(change).encode())))


class Link:
    def __init__(self, *numbers, processes=1, **settings):
        self.file = rig.FOLDER / f"link-{rig.port()}.json"
        self.set(**settings)
        for _ in range(processes):
            process = rig.start(sys.executable, __file__, "link", self.file, *numbers)
        time.sleep(1)
        rig.await_port(numbers[-1], process, "127.0.0.2")

    def set(self, ms=0, jitter_ms=0, stall_ms=0, stall_share=0):
        settings = {"ms": ms, "jitter_ms": jitter_ms, "stall_ms": stall_ms, "stall_share": stall_share}
        self.file.with_suffix(".new").write_text(json.dumps(settings))
        os.replace(self.file.with_suffix(".new"), self.file)


class Server:
    """A PostgreSQL server in memory. With `primary` it is a synchronous standby, which reaches that one `by` an address."""

    def __init__(self, *settings, primary=None, by="127.0.0.1", env=None):
        self.port, self.env = rig.port(), env and os.environ | env
        self.data = Path(f"/dev/shm/postgresql-{self.port}")
        self.log = rig.FOLDER / f"postgresql-{self.port}.log"
        if primary:
            source = f"host={by} port={primary.port} application_name=db{self.port}"
            rig.run(PG / "pg_basebackup", "-d", source, "-D", self.data, "-R", "-c", "fast", user="postgres")
        else:
            rig.run(PG / "initdb", "--no-sync", "--auth=trust", self.data, user="postgres")
        lines = [
            "max_connections = 1000",
            "autovacuum_naptime = 5s",
            "wal_keep_size = 256MB",
            "larkwire.safe_failovers = on",
            *settings,
        ]
        with (self.data / "postgresql.conf").open("a") as file:
            file.write("\n".join(["", *lines, ""]))
        self.start()
        if primary:
            primary.standbys.append(f"db{self.port}")
            primary.sql(f"ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 ({','.join(primary.standbys)})'")
            primary.sql("SELECT pg_reload_conf()")
        self.standbys = []

    def start(self):
        flags = f"-h 127.0.0.1 -p {self.port} -k ''"
        rig.run(PG / "pg_ctl", "start", "-D", self.data, "-l", self.log, "-o", flags, user="postgres", env=self.env)

    def stop(self, mode="fast"):
        rig.run(PG / "pg_ctl", "stop", "-D", self.data, "-m", mode, user="postgres")

    def url(self, host="127.0.0.1"):
        return f"postgres://postgres@{host}:{self.port}/postgres?sslmode=disable"

    def sql(self, text):
        return rig.run(PG / "psql", "-Atc", text, self.url()).decode().strip()

    def claims(self):
        return int(self.sql("SELECT count(*) FROM larkwire.unsettled"))


def start_edges(count, backend, ledger, routes="[[route]]", top="", pool="", wait=True, pause=0):
    """Starts them side by side, each as on a machine of its own."""
    edges = []
    for _ in range(count):
        edge = SimpleNamespace(port=rig.port(), admin=rig.port(), began=time.monotonic())
        edge.log, edge.config = rig.FOLDER / f"edge-{edge.port}.log", rig.FOLDER / f"edge-{edge.port}.toml"
        edge.config.write_text(
            f'listen = "127.0.0.1:{edge.port}"\nadmin = "127.0.0.1:{edge.admin}"\ncert = "cert.pem"\nkey = "key.pem"\n'
            f'ledger = "{ledger}"\nworkers = 1\n{top}\n'
            f'[pool.main]\nbackends = ["{backend}"]\nhealth_path = "/health"\n{pool}\n{routes}\n'
        )
        edge.env = os.environ | {"LARKWIRE_WITNESS": str(rig.FOLDER / f"witness-{edge.port}")}
        with edge.log.open("a") as log:
            words = rig.LARKWIRE, "edge", "--config", edge.config
            edge.process = rig.start(*words, stdout=subprocess.PIPE, stderr=log, env=edge.env)
        edges.append(edge)
        time.sleep(pause)
    for edge in edges if wait else []:
        rig.need(edge.process.stdout.readline(), f"an edge did not start: {edge.log.read_text()[-400:]}")
    return edges


class Payers:
    """Third parties' clients, on kept connections. `paid` has each payment's wait, status and reason."""

    def __init__(self, edges):
        self.edges, self.idle, self.paid, self.calls = edges, collections.defaultdict(list), [], []
        self.context, self.loop = ssl.create_default_context(cafile=rig.CA), asyncio.new_event_loop()
        rig.in_background(self.loop.run_forever)

    def call(self, work):
        self.calls.append(asyncio.run_coroutine_threadsafe(work, self.loop))
        return self.calls[-1]

    async def pay(self, edge, key=None, path="/pay", host="localhost", read=None):
        """With `read`, which holds header lines, it makes a GET instead. With no `host`, it names a new one."""
        host = host or f"{rig.key()}.test"
        key, began, idle = key or str(uuid.uuid4()), time.monotonic(), self.idle[edge.port]
        try:
            while idle and idle[-1][0].at_eof():
                idle.pop()[1].close()
            reader, writer = (
                idle.pop() if idle else await asyncio.open_connection("127.0.0.1", edge.port, ssl=self.context)
            )
            began = time.monotonic()
            head = f"POST {path} HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer ann\r\nidempotency-key: {key}\r\n"
            get = f"GET {path} HTTP/1.1\r\nhost: {host}\r\n{read}\r\n"
            writer.write((f"{head}content-length: 2\r\n\r\n{{}}" if read is None else get).encode())
            (_, status, *_), headers, body = await read_message(reader)
            idle.append((reader, writer)) if headers.get("connection") != "close" else writer.close()
            status = int(status)
            reason = headers.get("larkwire-reason") or headers.get("larkwire-verdict") or ""
        except (OSError, asyncio.IncompleteReadError) as error:
            status, reason, body = 0, type(error).__name__, b""
        payment = SimpleNamespace(key=key, wait=time.monotonic() - began, status=status, reason=reason, body=body)
        self.paid.append(payment)
        return payment

    async def steadily(self, rate, seconds, **options):
        tasks, due, end = [], time.monotonic(), time.monotonic() + seconds
        while (due := due + random.expovariate(rate)) < end:
            await asyncio.sleep(due - time.monotonic())
            tasks.append(asyncio.ensure_future(self.pay(random.choice(self.edges), **options)))
        return await asyncio.gather(*tasks)

    async def tiles(self, count, headers=""):
        paths = (f"/tiles/{rig.key()}" for _ in range(count))
        return await asyncio.gather(*(self.pay(self.edges[0], path=path, read=headers) for path in paths))

    async def many(self, count, at_once):
        async def caller(index):
            return [await self.pay(self.edges[index % len(self.edges)]) for _ in range(count // at_once)]

        return [it for its in await asyncio.gather(*map(caller, range(at_once))) for it in its]


def summary(payments):
    waits = sorted(1000 * it.wait for it in payments) or [0]
    ends = collections.Counter(f"{it.status} {it.reason}".strip() for it in payments)
    return (
        f"p50 {waits[len(waits) // 2]:.0f} p99 {waits[len(waits) * 99 // 100]:.0f} max {waits[-1]:.0f} ms {dict(ends)}"
    )


def log_lines(edges):
    """The edges' warnings, counted, with their numbers left out."""
    lines = (line for edge in edges for line in edge.log.read_text().splitlines() if "INFO" not in line)
    return collections.Counter(re.sub(r"[0-9a-f-]{20,}|\d+", "N", line[27:])[:170] for line in lines)
