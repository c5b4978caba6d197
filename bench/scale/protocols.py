#!/usr/bin/env python3
"""What one worker spends on each pairing of a client's protocol with a backend's, beside nginx.

The origin is nginx with files in memory. Each proxy has one core, and they take turns. h2load is the client over TCP, and
`larkwire request` over HTTP/3. Every status and length is checked, and one body of each run byte for byte.

    SUITE=forky bench/debian13.sh bench/target/peers/nginx nginx
    bench/debian13.sh bench/target/peers/h2load nghttp2-client
    bench/scale/protocols.py --build old=/opt/larkwire --only 'h2 .* large'
"""

import argparse
import contextlib
import itertools
import os
import random
import re
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from rig import map_str, sample

ROOT = Path(__file__).resolve().parents[2]
SIZES = {"small": 400, "tile": 25_000, "medium": 300_000, "large": 8_000_000}
# The edge's name for each, and nginx's scheme and version.
BACKENDS = {"http": ("http", "1.1"), "https": ("https", "1.1"), "h2c": ("http", "2"), "h2": ("https", "2")}
# Connections, and streams on each.
CONCURRENCY = {"h1": (32, 1), "h2": (4, 8)}

NGINX = """
daemon off;
user root;
worker_processes {workers};
pid {name}.pid;
error_log stderr error;
events {{ worker_connections 8192; }}
http {{
    access_log off;
    client_body_temp_path body;
    proxy_temp_path proxy;
    fastcgi_temp_path fastcgi;
    scgi_temp_path scgi;
    uwsgi_temp_path uwsgi;
    ssl_certificate cert.pem;
    ssl_certificate_key key.pem;
    keepalive_requests 100000000;
    client_max_body_size 0;
    client_body_buffer_size 64k;
    http2 on;
    {rest}
}}
"""
ORIGIN = """
    sendfile on;
    tcp_nopush on;
    open_file_cache max=100;
    server {{ listen 127.0.0.1:{plain}; listen 127.0.0.1:{tls} ssl; root files; dav_methods PUT;
        location /ok {{ return 200 ok; }}
    }}
"""
PROXY = """
    upstream origin {{ server 127.0.0.1:{origin}; keepalive 1024; keepalive_requests 100000000; }}
    server {{
        listen 127.0.0.1:{port} ssl;
        listen 127.0.0.1:{port} quic rcvbuf=4m;
        quic_gso on;
        http3_stream_buffer_size 512k;
        location / {{
            proxy_pass {scheme}://origin;
            proxy_http_version {version};
            proxy_set_header Connection "";
            proxy_set_header X-Forwarded-For $remote_addr;
            proxy_ssl_conf_command Groups X25519;
            proxy_buffers 16 16k;
            proxy_max_temp_file_size 0;
        }}
    }}
"""
EDGE = """
listen = "127.0.0.1:{port}"
cert = "cert.pem"
key = "key.pem"
ledger = "{port}.db"
spool_dir = "."
workers = 1
[pool.main]
backends = ["{backend}://127.0.0.1:{origin}"]
{trust}
[[route]]
pool = "main"
"""


@dataclass(frozen=True)
class Case:
    client: str
    backend: str
    method: str
    size: str

    def __str__(self) -> str:
        return f"{self.client} {self.backend} {self.method} {self.size}"

    @property
    def path(self) -> str:
        """A PUT is stored, and answered with a bare 204. A POST is answered with `ok`."""
        return {"GET": self.size, "PUT": f"stored-{self.size}", "POST": "ok"}[self.method]


def cases() -> Iterator[Case]:
    requests = [
        *(("GET", size) for size in SIZES),
        ("POST", "small"),
        *(("PUT", size) for size in SIZES if size != "tile"),
    ]
    for backend, client, (method, size) in itertools.product(BACKENDS, ("h1", "h2", "h3"), requests):
        # As a proxy, nginx fails some requests that an HTTP/2 backend answers before it has read them.
        if method == "POST" and backend.startswith("h2"):
            continue
        if client == "h2" or (client, backend) == ("h1", "http") or (client, size) == ("h3", "large"):
            yield Case(client, backend, method, size)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class Bench:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder = args, folder
        self.edges: dict[str, Path] = {"edge": args.larkwire, **dict(args.build)}
        self.proxy_core, self.client_core, *self.origin_cores = sorted(os.sched_getaffinity(0))[:5]
        self.origin_ports = {"http": free_port(), "https": free_port()}
        (folder / "files").mkdir()
        for name, size in SIZES.items():
            (folder / "files" / name).write_bytes(random.Random(size).randbytes(size))
        identity = (
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=bench"
        )
        extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
        subprocess.run(["openssl", *identity.split(), *extensions.split()], cwd=folder, check=True, capture_output=True)

    @contextlib.contextmanager
    def serve(self, cores: list[int], port: int, *command: object) -> Iterator[int]:
        pinned = map_str(["taskset", "-c", ",".join(map(str, cores)), *command])
        with subprocess.Popen(
            pinned, cwd=self.folder, stdout=subprocess.DEVNULL, env={**os.environ, "RUST_LOG": "error"}
        ) as process:
            try:
                while process.poll() is None:
                    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                        break
                    time.sleep(0.02)
                yield process.pid
            finally:
                process.terminate()

    def nginx(self, cores: list[int], port: int, rest: str) -> contextlib.AbstractContextManager[int]:
        (self.folder / f"{port}.conf").write_text(NGINX.format(name=port, workers=len(cores), rest=rest))
        program = self.args.peers / "nginx/bin/nginx"
        return self.serve(cores, port, program, "-e", "stderr", "-p", self.folder, "-c", f"{port}.conf")

    def origin(self) -> contextlib.AbstractContextManager[int]:
        plain, tls = self.origin_ports.values()
        return self.nginx(self.origin_cores, plain, ORIGIN.format(plain=plain, tls=tls))

    def proxy(self, name: str, backend: str, port: int) -> contextlib.AbstractContextManager[int]:
        scheme, version = BACKENDS[backend]
        origin = self.origin_ports[scheme]
        if name == "nginx":
            return self.nginx(
                [self.proxy_core], port, PROXY.format(port=port, origin=origin, scheme=scheme, version=version)
            )
        trust = 'ca = "cert.pem"' if scheme == "https" else ""
        (self.folder / f"{port}.toml").write_text(EDGE.format(port=port, origin=origin, backend=backend, trust=trust))
        return self.serve([self.proxy_core], port, self.edges[name].absolute(), "edge", "--config", f"{port}.toml")

    def client(self, *command: object) -> bytes:
        pinned = map_str(["taskset", "-c", self.client_core, *command])
        return subprocess.run(pinned, cwd=self.folder, check=True, stdout=subprocess.PIPE).stdout

    def ask_once(self, case: Case, port: int) -> None:
        url = f"https://127.0.0.1:{port}/{case.path}"
        upload = ["-X", case.method, "--data", f"@files/{case.size}"] if case.method != "GET" else []
        stored = self.folder / "files" / case.path
        if upload:
            stored.unlink(missing_ok=True)
        if case.client == "h3":
            body = self.client(
                self.args.larkwire.absolute(), "request", "--http3-only", "--ca", "cert.pem", *upload, url
            )
        else:
            version = "--http1.1" if case.client == "h1" else "--http2"
            upload = [word.replace("--data", "--data-binary") for word in upload]
            body = self.client("curl", "--noproxy", "*", "-sSf", version, "--cacert", "cert.pem", *upload, url)
        expected = b"ok" if case.method == "POST" else (self.folder / "files" / case.size).read_bytes()
        if (stored.read_bytes() if case.method == "PUT" else body) != expected:
            raise RuntimeError(f"{case}: a wrong body")

    def load(self, case: Case, port: int, count: int) -> None:
        if case.client == "h3":
            for _ in range(count):
                self.ask_once(case, port)
            return
        connections, streams = (2, 1) if case.size == "large" else CONCURRENCY[case.client]
        flags = ["-n", count, "-c", connections, "-m", streams, *(["--h1"] if case.client == "h1" else [])]
        flags += ["-H", f":method: {case.method}", "-d", f"files/{case.size}"] if case.method != "GET" else []
        report = self.client(
            self.args.peers / "h2load/bin/h2load", *flags, f"https://127.0.0.1:{port}/{case.path}"
        ).decode()
        length = count * {"GET": SIZES[case.size], "POST": len("ok"), "PUT": 0}[case.method]
        if f" {count} 2xx" not in report or f"({length}) data" not in report:
            raise RuntimeError(f"{case}: {report}")

    def run(self, case: Case, names: list[str]) -> dict[str, list[tuple[float, float]]]:
        """For each proxy and repeat, the microseconds of CPU and of wall time for a request."""
        count = round(self.args.scale * 1e9 / (100_000 + 5 * SIZES[case.size]))
        ports = {name: free_port() for name in names}
        runs: dict[str, list[tuple[float, float]]] = {name: [] for name in names}
        with contextlib.ExitStack() as running:
            pids = {name: running.enter_context(self.proxy(name, case.backend, ports[name])) for name in names}
            for _, name in itertools.product(range(self.args.repeats), names):
                self.ask_once(case, ports[name])
                with self.profile(case, name, pids[name]):
                    before = sample(pids[name])
                    self.load(case, ports[name], count)
                    after = sample(pids[name])
                runs[name].append((1e6 * (after.cpu_s - before.cpu_s) / count, 1e6 * (after.at - before.at) / count))
        return runs

    @contextlib.contextmanager
    def profile(self, case: Case, name: str, pid: int) -> Iterator[None]:
        if not self.args.perf or name == "nginx":
            yield
            return
        output = self.args.perf / f"{name}-{str(case).replace(' ', '-')}.data"
        with subprocess.Popen(map_str(["perf", "record", "-q", "-F", 10_000, "-p", pid, "-o", output])) as perf:
            time.sleep(0.2)
            yield
            perf.terminate()


def named_path(text: str) -> tuple[str, Path]:
    name, path = text.split("=", 1)
    return name, Path(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--larkwire", type=Path, default=ROOT / "target/release/larkwire")
    parser.add_argument(
        "--build", type=named_path, action="append", default=[], metavar="NAME=PROGRAM", help="another edge"
    )
    parser.add_argument("--peers", type=lambda it: Path(it).absolute(), default=ROOT / "bench/target/peers")
    parser.add_argument("--only", default="", metavar="PATTERN", help="the cases whose name has a match")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=2, help="a factor for the number of requests")
    parser.add_argument("--perf", type=Path, metavar="FOLDER", help="write each edge's profile here")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        bench = Bench(args, Path(folder))
        names = [*bench.edges, "nginx"]
        print("| µs of CPU a request (worst run), and of wall time |", " | ".join(names), "| edge / nginx |")
        print("| --- " * (len(names) + 2) + "|")
        with bench.origin():
            for case in (case for case in cases() if re.search(args.only, str(case))):
                runs = bench.run(case, names)
                cpu = {name: statistics.median(run[0] for run in runs[name]) for name in names}
                wall = {name: statistics.median(run[1] for run in runs[name]) for name in names}
                cells = [f"{cpu[name]:,.0f} ({max(runs[name])[0]:,.0f}), {wall[name]:,.0f}" for name in names]
                print(f"| {case} |", " | ".join(cells), f"| {cpu['edge'] / cpu['nginx']:.2f} |", flush=True)


if __name__ == "__main__":
    main()
