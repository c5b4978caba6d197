#!/usr/bin/env python3
"""What the histograms' header, the access log and spans cost an edge, on small requests.

Each edge runs beside a plain one of the same program, or of --baseline, and the two swap cores three times a second.
It needs five idle cores and openssl.
"""

import argparse
import contextlib
import json
import os
import random
import subprocess
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PHONES, REQUESTS_A_SECOND = 200, 5000
VARIANTS = {
    "plain": "",
    "header": "metrics_header = 'x-app-version'",
    "log": "access_log = true",
    "spans-1": "otlp = {{ endpoint = '{collector}', percent = 1 }}",
    "spans-100": "otlp = {{ endpoint = '{collector}' }}",
}
SETTINGS = """listen = '127.0.0.1:0'
cert = 'cert.pem'
key = 'key.pem'
ledger = '{name}.db'
workers = 1
{variant}
pool.api.backends = ['http://{backend}']
[[route]]
{route}
"""


class Collector(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        self.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")


def write_workload(path: Path, seconds: int) -> None:
    """A few phones are far busier than the rest, and a few of 40 releases far commoner."""
    draw = random.Random()
    releases = [f"7.{min(39, int(draw.expovariate(0.3)))}" for _ in range(PHONES)]
    count = REQUESTS_A_SECOND * seconds
    phones = draw.choices(range(PHONES), [1 / (rank + 10) for rank in range(PHONES)], k=count)
    with path.open("w") as file:
        for number, phone in enumerate(phones):
            headers = [["authorization", f"Bearer {phone:0200}"], ["x-app-version", releases[phone]]]
            request = {"phone": phone, "at_ms": number * 1000 // REQUESTS_A_SECOND, "method": "GET", "class": "ride"}
            request |= {"path": f"/rides/{phone}", "headers": headers, "request_bytes": 0, "response_bytes": 300}
            print(json.dumps(request), file=file)


def cpu_seconds(pid: int) -> float:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return sum(int(fields[0]) for task in tasks if (fields := read_if_there(task / "schedstat").split())) / 1e9


def read_if_there(path: Path) -> str:
    with contextlib.suppress(OSError):
        return path.read_text()
    return ""


def move(pid: int, core: int) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(task.name), {core})


def measure(folder: Path, phones: Path, edges: list[tuple[Path, str]]) -> list[float]:
    """The microseconds of CPU that each edge takes for a request."""
    cores = sorted(os.sched_getaffinity(0))
    environment = os.environ | {"LARKWIRE_WITNESS": str(folder / "witness"), "LARKWIRE_LOG_FORMAT": "json"}
    with contextlib.ExitStack() as running:

        def start(*command: object) -> subprocess.Popen[str]:
            words = ["taskset", "-c", ",".join(map(str, cores[2:])), *map(str, command)]
            quiet, pipe = subprocess.DEVNULL, subprocess.PIPE
            process = subprocess.Popen(words, cwd=folder, env=environment, stdout=pipe, stderr=quiet, text=True)
            running.enter_context(process)
            running.callback(process.kill)
            return process

        def address(process: subprocess.Popen[str]) -> str:
            assert process.stdout
            return process.stdout.readline().split()[2]

        # The phones count an answer as wrong if their backend has got a header that they did not send.
        route = "request_headers.remove = ['traceparent']" if "otlp" in edges[1][1] else ""
        pids, fleets = [], []
        for name, (program, variant) in enumerate(edges):
            backend = address(start(phones, "backend", "--listen=127.0.0.1:0", "--workload=workload.jsonl"))
            settings = SETTINGS.format(name=name, variant=variant, backend=backend, route=route)
            (folder / f"{name}.toml").write_text(settings)
            edge = start(program, "edge", f"--config={name}.toml")
            flags = ["--ca=cert.pem", "--server-name=edge.test", "--workload=workload.jsonl", "--json"]
            fleets.append(start(phones, "fleet", f"--edge={address(edge)}", *flags))
            pids.append(edge.pid)
        before = [cpu_seconds(pid) for pid in pids]
        turn = 0
        while any(fleet.poll() is None for fleet in fleets):
            turn += 1
            for place, pid in enumerate(pids):
                move(pid, cores[(place + turn) % 2])
            time.sleep(1 / 3)
        reports = [json.loads(fleet.communicate()[0]) for fleet in fleets]
        assert not any(report[key] for report in reports for key in ("failed", "wrong", "unfinished"))
        used = [cpu_seconds(pid) - earlier for pid, earlier in zip(pids, before, strict=True)]
        return [seconds * 1e6 / report["requests"] for seconds, report in zip(used, reports, strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larkwire", type=Path, default=Path(__file__).parent.parent / "target/release/larkwire")
    parser.add_argument("--baseline", type=Path, help="another build, for the plain edge")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    program = args.larkwire.absolute()
    with tempfile.TemporaryDirectory() as scratch, ThreadingHTTPServer(("127.0.0.1", 0), Collector) as collector:
        threading.Thread(target=collector.serve_forever, daemon=True).start()
        folder = Path(scratch)
        identity = "req -x509 -subj /CN=edge.test -addext subjectAltName=DNS:edge.test -nodes -keyout key.pem"
        identity += " -addext basicConstraints=CA:FALSE -newkey ec -pkeyopt ec_paramgen_curve:P-256 -out cert.pem"
        subprocess.run(["openssl", *identity.split()], cwd=folder, check=True, capture_output=True)
        for name in args.variants * args.repeats:
            write_workload(folder / "workload.jsonl", args.seconds)
            variant = VARIANTS[name].format(collector=f"http://127.0.0.1:{collector.server_port}")
            plain, own = measure(folder, program, [((args.baseline or program).absolute(), ""), (program, variant)])
            print(f"{name:10} {own:5.1f} µs beside {plain:5.1f}: {own - plain:+.1f}", flush=True)


if __name__ == "__main__":
    main()
