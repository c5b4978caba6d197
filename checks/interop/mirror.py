"""A backend that sends each request's `x-test-` headers and body back, so one round trip checks both directions."""

import json
import random
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from rig import HOST

# On every response. It is cheap only if the edge puts it in the dynamic table.
POLICY = random.Random(0).randbytes(200).hex()


class Mirror(ThreadingHTTPServer):
    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__((HOST, 0), Handler)
        self.verdict: object = None
        self.orders = 0


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Mirror

    def do_GET(self) -> None:
        if self.path in ["/page.html", "/early.html", "/order.html"]:
            self.answer(Path(__file__).with_name(self.path[1:]).read_bytes(), "text/html")
        else:
            self.answer(body_for(self.path))

    def do_POST(self) -> None:
        """But for a slow order, answers with the status that the path ends in, before it reads the body."""
        if self.path == "/order":
            self.read_body()
            self.server.orders += 1
            time.sleep(8)
            self.answer(b"order %d" % self.server.orders)
            return
        status = int(self.path.rpartition("/")[2])
        rest = "\r\n" if status == 204 else "content-length: 5\r\n\r\nearly"
        self.wfile.write(f"HTTP/1.1 {status} Early\r\n{rest}".encode())
        self.close_connection = True
        with suppress(OSError):
            self.read_body()

    def do_PUT(self) -> None:
        body = self.read_body()
        if self.path == "/verdict":
            self.server.verdict = json.loads(body)
        self.answer(body)

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers["content-length"]))

    def answer(self, body: bytes, content_type: str = "text/plain") -> None:
        self.send_response(200)
        self.send_header("content-type", content_type)
        self.send_header("content-length", str(len(body)))
        self.send_header("x-policy", POLICY)
        self.send_header("x-path", self.path)
        for name, value in self.headers.items():
            if name.lower().startswith("x-test-"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        pass


def body_for(path: str) -> bytes:
    return path.encode() * 300


def headers_for(number: int) -> list[tuple[str, str]]:
    """Values that last for 100, 7 and 1 requests, so a table of 4 kB keeps inserting and evicting."""
    lives = [("x-test-token", 100, 300), ("x-test-cursor", 7, 60), ("x-test-id", 1, 8)]
    return [(name, random.Random(f"{name}{number // life}").randbytes(size).hex()) for name, life, size in lives]
