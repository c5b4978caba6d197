#!/usr/bin/env python3
"""Measures what tunnels, sick backends, pauses, restarts and drains cost, on real sockets.

Usage: bench/faults.py LARKWIRE [SCENE...]. Every phone is on the link `city`. A scene's clock is its workload's.
"""

import csv
import json
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from servers import make_certificate

NAME = "api.larkspur.example"
WARM_UP = 4
Process = subprocess.Popen[bytes]


@dataclass
class Wait:
    """One request of the class `ride`. Its times are Unix times."""

    due: float
    ended: float
    is_answered: bool
    first_edge: str
    last_edge: str


def line(phone: int, at_ms: int, method: str, kind: str = "other") -> dict[str, Any]:
    is_tile = kind == "tile"
    return {
        "phone": phone,
        "at_ms": at_ms,
        "method": method,
        "path": f"/{'tiles' if is_tile else 'rides'}/{phone}",
        "headers": [["priority", "u=5" if is_tile else "u=1"]],
        "request_bytes": 0 if method == "GET" else 120,
        "response_bytes": 6000 if is_tile else 200,
        "class": kind,
    }


def free_address() -> str:
    """Its port is free for TCP and UDP, and lies below those that the kernel gives to phones."""
    while True:
        port = random.randrange(10_000, 30_000)
        with socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp, suppress(OSError):
            tcp.bind(("127.0.0.1", port))
            udp.bind(("127.0.0.1", port))
            return f"127.0.0.1:{port}"


class Stage:
    """The processes of one scene, which end with it."""

    def __init__(self, larkwire: Path, folder: Path, stack: ExitStack) -> None:
        self.larkwire = larkwire
        self.folder = folder
        self.stack = stack
        self.epoch = 0.0
        make_certificate(folder, NAME)

    def start(self, name: str, arguments: str) -> Process:
        output, log = (self.stack.enter_context((self.folder / f"{name}.{end}").open("w")) for end in ("out", "log"))
        command = [str(self.larkwire), *arguments.split()]
        process = self.stack.enter_context(subprocess.Popen(command, cwd=self.folder, stdout=output, stderr=log))
        self.stack.callback(process.kill)
        return process

    def load(self, lines: Iterable[dict[str, Any]]) -> None:
        ordered = sorted(lines, key=lambda request: request["at_ms"])
        (self.folder / "workload.jsonl").write_text("".join(json.dumps(request) + "\n" for request in ordered))

    def backend(self) -> tuple[str, Process]:
        address = free_address()
        return address, self.start(address, f"backend --listen {address} --workload workload.jsonl --threads 1")

    def edge(self, address: str, backend: str) -> Process:
        files = "--cert cert.pem --key key.pem --ledger ledger.db"
        edge = self.start(address, f"edge --listen {address} --backend http://{backend} {files} --workers 1")
        time.sleep(1)
        if edge.poll() is not None:
            sys.exit((self.folder / f"{address}.log").read_text())
        return edge

    def fleet(self, edges: list[str], flags: str = "") -> Process:
        trust = f"--edge {','.join(edges)} --ca cert.pem --server-name {NAME}"
        files = "--workload workload.jsonl --history history --waits waits.csv"
        shape = f"--link city --warm-up-seconds {WARM_UP} --threads 2 {flags}"
        fleet = self.start("fleet", f"fleet {trust} {files} {shape} --json")
        # The history is made once the workload has been read, as the clock starts.
        while not (self.folder / "history").exists() and fleet.poll() is None:
            time.sleep(0.01)
        self.epoch = time.time() + WARM_UP
        return fleet

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, self.epoch + second - time.time()))

    def results(self, fleet: Process) -> tuple[str, list[Wait]]:
        fleet.wait()
        report = json.loads((self.folder / "fleet.out").read_text())
        with (self.folder / "waits.csv").open() as rows:
            waits = [
                Wait(int(due) / 1000, (int(due) + int(wait)) / 1000, answered == "true", first, last)
                for due, wait, _, answered, first, last in csv.reader(rows)
            ]
        return f"{report['failed']} of {report['requests']} failed, {report['wrong']} wrong", waits


def spread(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    if not ordered:
        return "none"
    p50, p99 = (ordered[(len(ordered) - 1) * percent // 100] for percent in (50, 99))
    return f"{len(ordered)}, p50 {p50:.2f} s, p99 {p99:.2f} s, worst {ordered[-1]:.2f} s"


def tunnel(stage: Stage, seconds: int) -> str:
    """Each phone has one timed write, which leaves as the tunnel begins, among reports, reads and tiles."""
    begins_ms, phones = 3000, range(200)
    ends_ms = begins_ms + seconds * 1000
    lines = [line(phone, begins_ms + 20, "PUT", "ride") for phone in phones]
    for phone in phones:
        for at_ms in range(phone * 10, ends_ms + 2000, 2000):
            lines += [line(phone, at_ms, "PUT"), line(phone, at_ms + 1000, "GET"), line(phone, at_ms, "GET", "tile")]
    stage.load(lines)
    edges, (backend, _) = [free_address(), free_address()], stage.backend()
    for address in edges:
        stage.edge(address, backend)
    failures, waits = stage.results(stage.fleet(edges, f"--outage {begins_ms}:{seconds * 1000}"))
    late = [wait.ended - wait.due + 0.02 - seconds for wait in waits if wait.is_answered]
    return f"{failures}; timed writes answered after the link's return: {spread(late)}"


def sick(stage: Stage, sick_edges: int) -> str:
    """Backends are stopped for 12 s. Half of the phones only read."""
    methods = ("GET", "PUT")
    stage.load(
        line(phone, at_ms, methods[phone % 2], "ride") for phone in range(200) for at_ms in range(phone, 18_000, 500)
    )
    edges, backends = [free_address(), free_address()], [stage.backend(), stage.backend()]
    for address, (backend, _) in zip(edges, backends, strict=True):
        stage.edge(address, backend)
    fleet = stage.fleet(edges)
    stage.sleep_until(3)
    for _, process in backends[:sick_edges]:
        process.send_signal(signal.SIGSTOP)
    while "left its pool" not in (stage.folder / f"{edges[0]}.log").read_text():
        time.sleep(0.01)
    knows = time.time()
    stage.sleep_until(15)
    for _, process in backends:
        process.send_signal(signal.SIGCONT)
    failures, waits = stage.results(fleet)
    ailing = [wait for wait in waits if knows <= wait.due < stage.epoch + 15]
    later = [wait.first_edge == edges[0] for wait in ailing if wait.due > knows + 2]
    moved = sum(wait.first_edge != wait.last_edge for wait in ailing if wait.ended < stage.epoch + 15)
    new = spread([wait.ended - wait.due for wait in ailing if wait.is_answered])
    return (
        f"{failures}; the edge knew after {knows - stage.epoch - 3:.1f} s; "
        f"{sum(later)} of {len(later)} requests from 2 s later began there; "
        f"{moved} requests saw a move; answered since: {new}"
    )


def pause(stage: Stage) -> str:
    """One of two edges is stopped for 8 s. Reads move on, and the timed writes stay open there."""
    plan = [(0, "GET"), (1000, "PUT"), (2000, "GET"), (3000, "PUT"), (3500, "GET"), (4500, "GET"), (7000, "GET")]
    stage.load(
        line(phone, at_ms + phone * 2 // 3, method, "ride" if at_ms == 3000 else "other")
        for at_ms, method in plan
        for phone in range(1500)
    )
    edges, (backend, _) = [free_address(), free_address()], stage.backend()
    paused, _ = (stage.edge(address, backend) for address in edges)
    fleet = stage.fleet(edges)
    stage.sleep_until(3)
    paused.send_signal(signal.SIGSTOP)
    stage.sleep_until(11)
    paused.send_signal(signal.SIGCONT)
    woke = time.time()
    failures, waits = stage.results(fleet)
    return f"{failures}; open writes, after it woke: {spread([it.ended - woke for it in waits if it.ended > woke])}"


def restart(stage: Stage) -> str:
    """The only edge is killed and started between two writes of each phone, 12 s apart."""
    stage.load(line(phone, at_ms + phone, "PUT", "ride") for at_ms in (0, 12_000) for phone in range(3000))
    address, (backend, _) = free_address(), stage.backend()
    edge = stage.edge(address, backend)
    fleet = stage.fleet([address])
    stage.sleep_until(7)
    edge.kill()
    edge.wait()
    stage.edge(address, backend)
    failures, waits = stage.results(fleet)
    second = [wait.ended - wait.due for wait in waits if wait.due > stage.epoch + 10 and wait.is_answered]
    return f"{failures}; second writes: {spread(second)}"


def short_rests(stage: Stage) -> str:
    """The only edge is killed and started, while each of 1,000 phones writes at random, every 5 s on average."""
    draw = random.Random(1).randrange
    stage.load(line(phone, draw(40_000), "PUT", "ride") for phone in range(1000) for _ in range(8))
    address, (backend, _) = free_address(), stage.backend()
    edge = stage.edge(address, backend)
    fleet = stage.fleet([address])
    stage.sleep_until(20)
    edge.kill()
    edge.wait()
    stage.edge(address, backend)
    failures, waits = stage.results(fleet)
    earlier = [wait.ended - wait.due for wait in waits if wait.due < stage.epoch + 19]
    return f"{failures}; earlier writes: {spread(earlier)}"


def drain(stage: Stage) -> str:
    """An edge is drained under load, 2 s after a pause of 4 s that its phones have left it for."""
    stage.load(
        line(phone, at_ms, ("GET", "PUT")[at_ms // 500 % 2])
        for phone in range(500)
        for at_ms in range(phone, 12_000, 500)
    )
    edges, (backend, _) = [free_address(), free_address()], stage.backend()
    drained, _ = (stage.edge(address, backend) for address in edges)
    fleet = stage.fleet(edges)
    for second, fault in ((2, signal.SIGSTOP), (6, signal.SIGCONT), (8, signal.SIGTERM)):
        stage.sleep_until(second)
        drained.send_signal(fault)
    began = time.monotonic()
    drained.wait()
    took = time.monotonic() - began
    return f"{stage.results(fleet)[0]}; the drain took {took:.1f} s"


SCENES: dict[str, Callable[[Stage], str]] = {
    "tunnel-12": lambda stage: tunnel(stage, 12),
    "tunnel-40": lambda stage: tunnel(stage, 40),
    "sick-edge": lambda stage: sick(stage, 1),
    "all-sick": lambda stage: sick(stage, 2),
    "pause": pause,
    "restart": restart,
    "short-rests": short_rests,
    "drain": drain,
}


def main() -> None:
    names = sys.argv[2:] or list(SCENES)
    if len(sys.argv) < 2 or not SCENES.keys() >= set(names):
        sys.exit(f"{__doc__}\nThe scenes are {', '.join(SCENES)}.")
    for name in names:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            print(f"{name}: {SCENES[name](Stage(Path(sys.argv[1]).resolve(), Path(folder), stack))}", flush=True)


if __name__ == "__main__":
    main()
