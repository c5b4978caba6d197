#!/usr/bin/env python3
"""Times small requests while their edge fails, on real sockets: bench/failover.py LARKWIRE WORKLOAD [EDGE_LARKWIRE]

All phones connect to one edge, as the other two start later. Ten seconds into the workload that edge is killed, or
paused. Only the rides and payments that begin from just before then until 5 s after are counted.
"""

import json
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from servers import make_certificate

WARM_UP = 5
FAULT_MS = 10_000
COUNTED_MS = range(FAULT_MS - 200, FAULT_MS + 5000)
NAME = "api.larkspur.example"


def free_address() -> str:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


def prepare(folder: Path, workload: Path) -> None:
    with workload.open() as lines, (folder / "workload.jsonl").open("w") as kept:
        for request in map(json.loads, lines):
            if request["at_ms"] not in COUNTED_MS:
                request["class"] = "other"
            if request["at_ms"] < COUNTED_MS.stop:
                print(json.dumps(request), file=kept)
    make_certificate(folder, NAME)


def run(folder: Path, larkwire: Path, edge_larkwire: Path, fault: signal.Signals) -> str:
    with ExitStack() as stack:

        def start(program: Path, arguments: str, output: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
            command = [str(program), *arguments.split()]
            process = stack.enter_context(
                subprocess.Popen(command, cwd=folder, stdout=output, stderr=subprocess.DEVNULL)
            )
            stack.callback(process.kill)
            return process

        def start_edge(address: str) -> subprocess.Popen[bytes]:
            files = f"--cert cert.pem --key key.pem --ledger {fault.name}.db"
            return start(edge_larkwire, f"edge --listen {address} --backend http://{backend} {files} --workers 4")

        backend, *edges = (free_address() for _ in range(4))
        start(larkwire, f"backend --listen {backend} --workload workload.jsonl")
        first = start_edge(edges[0])
        time.sleep(3)
        phones = f"--ca cert.pem --server-name {NAME} --workload workload.jsonl --link city --history {fault.name}.log"
        fleet = start(larkwire, f"fleet --edge {','.join(edges)} {phones} --json", subprocess.PIPE)
        # The history is made once the workload has been read, as the clock starts.
        while not (folder / f"{fault.name}.log").exists() and fleet.poll() is None:
            time.sleep(0.01)
        began = time.monotonic()
        time.sleep(WARM_UP + 2)
        for address in edges[1:]:
            start_edge(address)
        time.sleep(began + WARM_UP + FAULT_MS / 1000 - time.monotonic())
        first.send_signal(fault)
        report = json.loads(fleet.communicate()[0])
    waits = ", ".join(f"{name} {report['interactive_ms'][name]:.0f} ms" for name in ("p50", "p99", "p999"))
    return f"{fault.name}: {waits}, {report['failed']} failed, {report['wrong']} wrong"


def main() -> None:
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    larkwire, workload, *edge = (Path(argument).resolve() for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory() as name:
        prepare(Path(name), workload)
        for fault in (signal.SIGKILL, signal.SIGSTOP):
            print(run(Path(name), larkwire, edge[0] if edge else larkwire, fault), flush=True)


if __name__ == "__main__":
    main()
