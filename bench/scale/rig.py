"""Starts a backend, a proxy and phones on loopback, and watches what the proxy uses."""

import contextlib
import json
import os
import re
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SERVER_NAME = "api.larkspur.example"
# Phones connect for this long before their workload's clock starts.
WARM_UP_S = 5

Report = dict[str, Any]


@dataclass
class Sample:
    """What a proxy and its children have used so far."""

    at: float
    cpu_s: float
    resident_kib: int


@dataclass
class Proxy:
    """A running edge or nginx."""

    pid: int
    address: str
    admin: str

    def sample(self) -> Sample:
        ticks, resident = 0, 0
        for pid in family(self.pid):
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            ticks += int(stat[11]) + int(stat[12])
            resident += int(stat[21]) * os.sysconf("SC_PAGE_SIZE") // 1024
        return Sample(time.monotonic(), ticks / os.sysconf("SC_CLK_TCK"), resident)

    def metric(self, pattern: str) -> float:
        """The sum of the edge's series whose name and labels match."""
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.admin}/metrics") as page:
            series = [line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[:1] != "#"]
        values = [float(value) for name, value in series if re.match(pattern, name)]
        if not values:
            raise LookupError(f"the edge has no metric like {pattern}")
        return sum(values)


class Phones:
    """A running fleet, or a stock client's replay."""

    def __init__(self, process: subprocess.Popen[str], output: Path) -> None:
        self.process, self.output, self.started = process, output, time.monotonic()

    def wait_until(self, seconds: float) -> None:
        """Sleeps until this long after the process started."""
        time.sleep(max(0, self.started + seconds - time.monotonic()))

    def watch(self, proxy: Proxy) -> list[Sample]:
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
    """The programs, and a scratch folder with a certificate. What it starts ends with the `with` around it."""

    def __init__(self, larkwire: Path, compare: Path, nginx: Path, scratch: Path) -> None:
        self.larkwire, self.compare, self.nginx, self.scratch = larkwire, compare, nginx, scratch
        self.cert, self.key = scratch / "cert.pem", scratch / "key.pem"
        self.running = contextlib.ExitStack()
        self.files = 0
        subject = ["-subj", f"/CN={SERVER_NAME}", "-addext", f"subjectAltName=DNS:{SERVER_NAME}"]
        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", str(self.key)]
        leaf = ["-addext", "basicConstraints=critical,CA:FALSE", "-out", str(self.cert)]
        subprocess.run(["openssl", "req", "-x509", *subject, *key, *leaf], check=True, capture_output=True)

    @contextlib.contextmanager
    def proxy(self, kind: str, workers: int, workload: Path | None = None) -> Iterator[Proxy]:
        """Runs `edge` or `nginx` in front of a backend of its own."""
        with contextlib.ExitStack() as self.running:
            sizes = ["--workload", workload] if workload else []
            threads = max(2, workers // 2 + 1)
            _, (backend, *_) = self.serve(self.larkwire, "backend", "--threads", threads, *sizes)
            flags = ["--cert", self.cert, "--key", self.key, "--workers", workers]
            if kind == "edge":
                flags += ["--backend", f"http://{backend}", "--ledger", self.new_file("db")]
                pid, addresses = self.serve(self.larkwire, "edge", *flags)
            else:
                pid, addresses = self.serve(
                    self.compare, "serve-nginx", "--program", self.nginx, "--backend", backend, *flags
                )
            yield Proxy(pid, addresses[0], addresses[-1])

    def fleet(self, proxy: Proxy, *flags: object) -> Phones:
        return self.phones([self.larkwire, "fleet"], proxy.address, flags)

    def stock(self, proxy: Proxy, workload: Path, link: list[str]) -> Phones:
        """The h3 crate on quinn, behind a relay if there is a link."""
        address = self.serve(self.larkwire, "link", "--to", proxy.address, *link)[1][0] if link else proxy.address
        return self.phones([self.compare, "replay-stock"], address, ("--workload", workload))

    def workload(self, phones: int, seconds: int, classes: set[str]) -> Path:
        """Writes the built-in rush hour's requests of some classes to a file."""
        path = self.new_file("jsonl")
        command = [self.compare, "write-workload", "--phones", phones, "--seconds", seconds]
        with subprocess.Popen(map_str(command), stdout=subprocess.PIPE, text=True) as writer, path.open("w") as file:
            file.writelines(line for line in writer.stdout or [] if json.loads(line)["class"] in classes)
        return path

    def new_file(self, suffix: str) -> Path:
        self.files += 1
        return self.scratch / f"{self.files}.{suffix}"

    def phones(self, program: list[object], address: str, flags: tuple[object, ...]) -> Phones:
        output = self.new_file("json")
        target = ["--edge", address, "--ca", self.cert, "--server-name", SERVER_NAME, "--json"]
        with output.open("w") as file:
            return Phones(self.start([*program, *target, *flags], file.fileno()), output)

    def serve(self, *command: object) -> tuple[int, list[str]]:
        process = self.start([*command, "--listen", "127.0.0.1:0"], subprocess.PIPE)
        addresses = re.findall(r"127\.0\.0\.1:\d+", process.stdout.readline() if process.stdout else "")
        if not addresses:
            raise RuntimeError(f"{command[1]} did not start")
        return process.pid, addresses

    def start(self, command: list[object], stdout: int) -> subprocess.Popen[str]:
        quiet = {"RUST_LOG": "error", **os.environ}
        process = self.running.enter_context(subprocess.Popen(map_str(command), stdout=stdout, text=True, env=quiet))
        # An edge would drain, and a fleet wait for its requests. nginx needs to stop its workers.
        self.running.callback(process.kill if command[0] == self.larkwire else process.terminate)
        return process


def family(pid: int) -> list[int]:
    children = "".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children"))
    return [pid, *(member for child in children.split() for member in family(int(child)))]


def map_str(words: list[object]) -> list[str]:
    return [str(word) for word in words]
