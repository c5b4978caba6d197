#!/usr/bin/env python3
"""Measures what a kill, a take-over and a tunnel cost a long download on `city`, beside a quiet one.

Usage: bench/transfers.py LARKWIRE [--phone-program LARKWIRE] [--megabytes N] [--seed N] [--app-resumes]

The scenes run side by side, each with three edges of its own. A fault's loss is the time that the download took for the
bytes around it, less what the quiet download took for the same bytes, and less the tunnel itself.
"""

import argparse
import bisect
import hashlib
import random
import re
import socket
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from faults import NAME, Stage, free_address

FAULT_AT = 10
TUNNEL = 12
# Longer than an old edge's drain, at whose end it might cut the download.
WINDOW = 45
MOST_CALLS = 10
SCENES = {
    "quiet": [],
    "kill": ["kill"],
    "take-over": ["take-over"],
    "tunnel": ["tunnel"],
    "all three": ["kill", "take-over", "tunnel"],
}


@dataclass
class Download:
    """When each piece arrived, and how many bytes there were then."""

    times: list[float] = field(default_factory=list)
    totals: list[int] = field(default_factory=list)
    is_whole: bool = False
    error: str = ""
    requests: int = 0
    calls: int = 0

    def time_of(self, total: int) -> float:
        return self.times[min(bisect.bisect_left(self.totals, total), len(self.times) - 1)]

    def total_at(self, second: float) -> int:
        return self.totals[min(bisect.bisect_left(self.times, second), len(self.totals) - 1)]


def file_server(content: bytes, callers: list[str]) -> ThreadingHTTPServer:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            callers.append(self.path)
            asked = re.fullmatch(r"bytes=(\d+)-", self.headers.get("range", ""))
            first = int(asked[1]) if asked else 0
            self.send_response(206 if asked else 200)
            self.send_header("etag", '"1"')
            self.send_header("content-length", str(len(content) - first))
            if asked:
                self.send_header("content-range", f"bytes {first}-{len(content) - 1}/{len(content)}")
            self.end_headers()
            self.wfile.write(memoryview(content)[first:])

        def handle(self) -> None:
            # Its edge may be killed at any moment.
            with suppress(ConnectionError):
                super().handle()

        def log_message(self, format: str, *args: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def run(args: argparse.Namespace, content: bytes, faults: list[str]) -> Download:
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        stage = Stage(args.larkwire, Path(folder), stack)
        times = {fault: FAULT_AT * (index + 1) for index, fault in enumerate(faults)}
        outage = f"--outage {times['tunnel'] * 1000}:{TUNNEL * 1000}" if "tunnel" in times else ""
        edges, commands, links = [], [], []
        # Each edge has a backend of its own, which shows where the download is.
        callers: list[list[str]] = [[], [], []]
        for index in range(3):
            backend = file_server(content, callers[index])
            stack.callback(backend.shutdown)
            address = free_address()
            files = "--cert cert.pem --key key.pem --ledger ledger.db"
            flags = f"--backend http://127.0.0.1:{backend.server_port} {files} --workers 1 --take-over"
            commands.append(f"edge --listen {address} {flags}")
            edges.append(stage.start(f"edge-{index}", commands[-1]))
            links.append(free_address())
            shape = f"--link city --seed {args.seed + index} --workers 1 {outage}"
            stage.start(f"link-{index}", f"link --listen {links[-1]} --to {address} {shape}")
            time.sleep(1)

        # The links' clocks start with their first packets.
        with socket.socket(type=socket.SOCK_DGRAM) as starter:
            for link in links:
                starter.sendto(b"\0", ("127.0.0.1", int(link.rpartition(":")[2])))
        stage.epoch = time.time()
        trust = ["--edge", ",".join(links), "--ca", "cert.pem", "--server-name", NAME]
        command = [args.phone_program or args.larkwire, "request", *trust, f"https://{NAME}/map.zip"]

        def play() -> None:
            for fault, second in times.items():
                stage.sleep_until(second)
                # The download may still be recovering from the last fault.
                while not (live := [index for index in range(3) if callers[index] and edges[index].poll() is None]):
                    time.sleep(0.1)
                serving = live[0]
                if fault == "kill":
                    edges[serving].kill()
                elif fault == "take-over":
                    stage.start("successor", commands[serving])

        threading.Thread(target=play, daemon=True).start()
        download, digest, total = Download([0.0], [0]), hashlib.sha256(), 0
        while download.calls < (MOST_CALLS if args.app_resumes else 1):
            download.calls += 1
            rest = ["-H", f"range: bytes={total}-", "-H", 'if-range: "1"'] if total else []
            phone = stack.enter_context(subprocess.Popen(command + rest, cwd=folder, stdout=-1, stderr=-1, bufsize=0))
            stack.callback(phone.kill)
            assert phone.stdout and phone.stderr
            while piece := phone.stdout.read(1 << 20):
                digest.update(piece)
                total += len(piece)
                download.times.append(time.time() - stage.epoch)
                download.totals.append(total)
            download.error = phone.stderr.read().decode().strip()
            if phone.wait() == 0:
                download.is_whole = digest.digest() == hashlib.sha256(content).digest()
                break
        download.requests = sum(map(len, callers))
        return download


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkwire", type=lambda path: Path(path).resolve())
    parser.add_argument("--phone-program", type=lambda path: Path(path).resolve())
    parser.add_argument("--megabytes", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--app-resumes", action="store_true", help="ask for the rest after a failure, as an app could")
    args = parser.parse_args()
    content = random.Random(args.seed).randbytes(args.megabytes * 1_000_000)
    with ThreadPoolExecutor(len(SCENES)) as pool:
        downloads = dict(zip(SCENES, pool.map(lambda faults: run(args, content, faults), SCENES.values()), strict=True))
    quiet = downloads["quiet"]
    for name, download in downloads.items():
        if not download.is_whole:
            print(f"{name}: FAILED after {download.totals[-1]} bytes: {download.error}")
            continue
        tunnel = TUNNEL if "tunnel" in SCENES[name] else 0
        first = download.total_at(FAULT_AT - 1)
        last = download.total_at(FAULT_AT * len(SCENES[name]) + WINDOW)
        own, usual = (it.time_of(last) - it.time_of(first) for it in (download, quiet))
        gaps = sorted(later - sooner for sooner, later in zip(download.times, download.times[1:], strict=False))
        longest = ", ".join(f"{gap:.1f}" for gap in gaps[:-4:-1])
        print(
            f"{name}: whole in {download.times[-1]:.1f} s, by {download.calls} calls and {download.requests} requests; lost {own - usual - tunnel:.1f} s; longest gaps {longest} s"
        )


if __name__ == "__main__":
    main()
