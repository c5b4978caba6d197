#!/usr/bin/env python3
"""Times a purge on a whole fleet, as phones see it: from a new line in the list until every edge serves the new tile.

    here     on one machine: starts --edges edges in cities of ten, and measures
    prepare  writes FOLDER, for the machines whose IP addresses are on standard input. Copy it to each of them
    edge     on each of those: runs the edge at --address, until it is stopped
    measure  on the machine at --origin: serves the list and the tiles, and measures

The edges share their caches. Every edge holds the tile before each purge, and must not go back to the old one after it.
"""

import argparse
import asyncio
import signal
import ssl
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from city import BUILT, ORIGIN_PORT, PORT, Programs, await_port
from rig import SERVER_NAME, self_signed
from table import row

CITY_EDGES = 10
ASK_EVERY_S = 0.1
# An edge is watched for this long after the last has the new tile.
WATCH_S = 1.5


class Origin:
    """Serves the purge list, and a tile whose body is the number of purges so far."""

    def __init__(self) -> None:
        self.purges = 0
        self.fetches = 0

    async def answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                tag = f'"{self.purges}"'
                if head.startswith(b"GET /purges "):
                    body = "".join(f"{number} /tiles/1\n" for number in range(1, self.purges + 1))
                    status, field = (304, "") if tag.encode() in head else (200, f"etag: {tag}\r\n")
                else:
                    self.fetches += head.startswith(b"GET ")
                    status, field, body = 200, "cache-control: public, max-age=3600\r\n", str(self.purges)
                rest = "\r\n" if status == 304 else f"content-length: {len(body)}\r\n\r\n{body}"
                writer.write(f"HTTP/1.1 {status} \r\n{field}{rest}".encode())
        writer.close()


class Viewer:
    """Keeps asking one edge for the tile."""

    def __init__(self) -> None:
        self.version = -1
        self.since = 0.0
        self.is_hit = False

    async def watch(self, host: str, tls: ssl.SSLContext) -> None:
        reader, writer = await asyncio.open_connection(host, PORT, ssl=tls, server_hostname=SERVER_NAME)
        while True:
            writer.write(f"GET /tiles/1 HTTP/1.1\r\nhost: {SERVER_NAME}\r\n\r\n".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            body = await reader.readexactly(int(head.partition("content-length: ")[2].split()[0]))
            if not head.startswith("HTTP/1.1 200") or int(body) < self.version:
                raise RuntimeError(f"after version {self.version}, {host} has answered {head}{body!r}")
            if int(body) > self.version:
                self.version, self.since = int(body), time.monotonic()
            self.is_hit = "larkwire; hit" in head
            await asyncio.sleep(ASK_EVERY_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=["here", "prepare", "edge", "measure"])
    parser.add_argument("folder", type=Path, nargs="?")
    parser.add_argument("--larkwire", type=Path, default=BUILT)
    parser.add_argument("--edges", type=int, default=400)
    parser.add_argument("--purges", type=int, default=10)
    parser.add_argument("--origin", default="127.0.0.1", help="its IP address")
    parser.add_argument("--address", help="the IP address of this machine's edge")
    args = parser.parse_args()
    with ExitStack() as running:
        folder = args.folder or Path(running.enter_context(tempfile.TemporaryDirectory()))
        programs = Programs(args.larkwire.absolute(), folder, running)
        if args.part == "prepare":
            prepare(folder, sys.stdin.read().split())
        elif args.part == "edge":
            programs.edge(args.address, settings(args.origin))
            signal.signal(signal.SIGTERM, signal.default_int_handler)
            signal.pause()
        else:
            if args.part == "here":
                hosts = [f"127.1.{edge // CITY_EDGES}.{1 + edge % CITY_EDGES}" for edge in range(args.edges)]
                prepare(folder, hosts)
                for host in hosts:
                    programs.edge(host, settings(args.origin))
            asyncio.run(measure(folder, args.origin, args.purges))


def prepare(folder: Path, hosts: list[str]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    self_signed(folder)
    lines = (f"{host}:{PORT} city-{number // CITY_EDGES}\n" for number, host in enumerate(hosts))
    (folder / "edges").write_text("".join(lines))


def settings(origin: str) -> str:
    url = f"http://{origin}:{ORIGIN_PORT}"
    sharing = f"share_cache = true\npurge_list = '{url}/purges'\ndirectory = 'edges'\ncache_budget = '16MiB'"
    return f"{sharing}\n[pool.tiles]\nbackends = ['{url}']\n[[route]]\ncache = true\n"


async def measure(folder: Path, address: str, purges: int) -> None:
    origin = Origin()
    server = await asyncio.start_server(origin.answer, address, ORIGIN_PORT, backlog=4096)
    hosts = [line.partition(":")[0] for line in (folder / "edges").read_text().splitlines()]
    for host in hosts:
        await asyncio.to_thread(await_port, f"{host}:{PORT}")
    tls = ssl.create_default_context(cafile=folder / "cert.pem")
    viewers = [Viewer() for _ in hosts]

    async def until_all_hit() -> None:
        while not all(viewer.is_hit and viewer.version == origin.purges for viewer in viewers):
            await asyncio.sleep(ASK_EVERY_S)
        await asyncio.sleep(WATCH_S)

    async with asyncio.TaskGroup() as tasks:
        watches = [tasks.create_task(it.watch(host, tls)) for it, host in zip(viewers, hosts, strict=True)]
        await until_all_hit()
        row("edges", "median edge, s", "last edge, s", "fetches at the origin")
        for _ in range(purges):
            origin.purges += 1
            origin.fetches, began = 0, time.monotonic()
            await until_all_hit()
            times = sorted(viewer.since - began for viewer in viewers)
            row(len(hosts), f"{times[len(times) // 2]:.2f}", f"{times[-1]:.2f}", origin.fetches)
        for watch in watches:
            watch.cancel()
    server.close()


if __name__ == "__main__":
    main()
