"""Runs a command against a live edge: live_edge.py LARKWIRE FOLDER COMMAND...

The command finds the edge's address in $EDGE and its certificate in $ROOT_PEM. Paths under /bytes go to
`larkwire backend`, which is fast enough to time against, and the rest to the backend below.
"""

import gzip
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import ClassVar

CONFIG = """
listen = "127.0.0.1:0"
admin = "127.0.0.1:0"
cert = "cert.pem"
key = "key.pem"
ledger = "ledger.db"
workers = 1
pool.test.backends = ["http://127.0.0.1:{test_port}"]
pool.fast.backends = ["http://{fast}"]
route = [{{ path = "/", pool = "test", require_key = true }}, {{ path = "/bytes", pool = "fast" }}]
"""


class Backend(BaseHTTPRequestHandler):
    """Each path ends in a name that keeps one test's counts apart from another's."""

    counts: ClassVar[Counter[str]] = Counter()

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"] or 0))
        _, action, name = self.path.split("/")
        self.counts[name] += 1
        if action == "pay":
            self.answer(b"paid " + body)
        elif action == "see-other":
            self.answer(b"", 303, location=f"/count/{name}")
        else:
            assert action == "crash"

    def do_GET(self) -> None:
        _, action, name = self.path.split("/")
        if action == "count":
            self.answer(str(self.counts[name]).encode())
        elif action == "header":
            self.answer(",".join(self.headers.get_all(name, [])).encode("latin-1"))
        elif action == "zipped":
            self.answer(gzip.compress(name.encode()), **{"content-encoding": "gzip"})
        elif action == "cut":
            self.answer(b"half", **{"content-length": "8"})
        elif action == "hang":
            self.rfile.read()
        else:
            assert action == "events"
            self.stream_events(name)

    def stream_events(self, name: str) -> None:
        """Goes on until the edge hangs up, and counts that."""
        self.send_response(200)
        self.send_header("content-type", "text/event-stream")
        self.end_headers()
        try:
            for _ in range(3000):
                self.wfile.write(b"data: tick\n\n")
                time.sleep(0.02)
        except ConnectionError:
            self.counts[name] += 1

    def answer(self, body: bytes, status: int = 200, **headers: str) -> None:
        self.send_response(status)
        for name, value in {"content-length": str(len(body)), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        pass


@contextmanager
def serving(*command: str) -> Iterator[str]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env={"RUST_LOG": "error"}) as server:
        try:
            assert server.stdout
            yield server.stdout.readline().split()[2]
        finally:
            server.kill()


def main(larkwire: str, folder_name: str, *command: str) -> int:
    folder = Path(folder_name)
    make_certificate = "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out cert.pem -subj /CN=edge"
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run(make_certificate.split() + extensions, cwd=folder, check=True, capture_output=True)
    backend = ThreadingHTTPServer(("127.0.0.1", 0), Backend)
    threading.Thread(target=backend.serve_forever, daemon=True).start()
    with serving(larkwire, "backend", "--listen", "127.0.0.1:0", "--threads", "1") as fast:
        (folder / "edge.toml").write_text(CONFIG.format(test_port=backend.server_port, fast=fast))
        with serving(larkwire, "edge", "--config", str(folder / "edge.toml")) as edge:
            environment = {**os.environ, "EDGE": edge, "ROOT_PEM": (folder / "cert.pem").read_text()}
            return subprocess.run(command, env=environment, timeout=600, check=False).returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
