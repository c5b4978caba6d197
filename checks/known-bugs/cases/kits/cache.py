"""Shared by the cache's cases: an edge with any settings, a city of them, and a small client."""

import http.client
import signal
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from rig import CA, FOLDER, LARKWIRE, need, port, start, wait_until

PUBLIC = "cache-control: public, max-age=3600"
TILES = '[[route]]\npath = "/tiles"\ncache = true\n'


class Node:
    """An edge whose pool `main` is `origin`. `routes` is the TOML after that pool, and `top` the TOML before it."""

    def __init__(self, origin, routes=TILES, top="", workers=1, number=None):
        self.origin, self.top, self.workers = getattr(origin, "url", origin), top, workers
        self.port, self.admin = number or port(), port()
        self.url = f"https://127.0.0.1:{self.port}"
        self.config, self.log = FOLDER / f"edge-{self.port}.toml", FOLDER / f"edge-{self.port}.log"
        self.write(routes)
        self.launch()

    def write(self, routes):
        self.config.write_text(
            f'listen = "127.0.0.1:{self.port}"\nadmin = "127.0.0.1:{self.admin}"\ncert = "cert.pem"\nkey = "key.pem"\n'
            f'ledger = "ledger-{self.port}.db"\nworkers = {self.workers}\n{self.top}\n'
            f'[pool.main]\nbackends = ["{self.origin}"]\n{routes}\n'
        )

    def launch(self, *flags):
        """With --take-over, it returns once the new edge serves."""
        with self.log.open("a") as log:
            process = start(LARKWIRE, "edge", "--config", self.config, *flags, stdout=subprocess.PIPE, stderr=log)
        need(process.stdout.readline(), f"the edge did not start: {self.log.read_text()[-600:]}")
        self.process = process
        time.sleep(0.2)

    def reload(self, routes):
        self.write(routes)
        self.process.send_signal(signal.SIGHUP)
        time.sleep(1)
        need(self.metric("larkwire_reload_failed") == 0, f"the reload failed: {self.log.read_text()[-400:]}")

    def connect(self, timeout=30):
        context = ssl.create_default_context(cafile=CA)
        return http.client.HTTPSConnection("127.0.0.1", self.port, context=context, timeout=timeout)

    def ask(self, path, headers=None, method="GET", body=None, over=None):
        """One request over HTTP/1.1, on a new connection unless `over` is one."""
        connection, began = over or self.connect(), time.monotonic()
        connection.putrequest(method, path, skip_host=True, skip_accept_encoding=True)
        length = {} if body is None else {"content-length": len(body)}
        for name, value in {"host": "localhost", **length, **(headers or {})}.items():
            connection.putheader(name, value)
        connection.endheaders(body)
        response = connection.getresponse()
        content, cache = response.read(), response.getheader("cache-status", "")
        if not over:
            connection.close()
        text = f"{response.status} {content[:60]!r} ({cache})"
        return SimpleNamespace(
            status=response.status,
            body=content,
            headers=response.headers,
            cache=cache,
            is_hit="hit" in cache,
            text=text,
            seconds=time.monotonic() - began,
        )

    def tell(self, method, target):
        connection = http.client.HTTPConnection("127.0.0.1", self.admin, timeout=60)
        connection.request(method, target)
        return connection.getresponse().read().decode()

    def metric(self, name):
        lines = [line.rsplit(" ", 1) for line in self.tell("GET", "/metrics").splitlines()]
        return next((float(value) for key, value in lines if key == name), None)


def city(origin, count, routes=TILES, top="", workers=1):
    """Edges that share their cache, with an empty purges.txt."""
    numbers = [port() for _ in range(count)]
    Path("edges.txt").write_text("".join(f"127.0.0.1:{number} paris\n" for number in numbers))
    Path("purges.txt").write_text("# purges\n")
    top = f'share_cache = true\npurge_list = "purges.txt"\ndirectory = "edges.txt"\n{top}'
    nodes = [Node(origin, routes, top, workers, number) for number in numbers]
    for node in nodes:
        wait_until(lambda node=node: node.metric("larkwire_cache_neighbours") == count - 1, "no neighbours", 10)
    return nodes


def publish(text, name="purges.txt"):
    """Replaces the list in one step."""
    Path(name + ".new").write_text(text)
    Path(name + ".new").rename(name)


def fill(node, count, path="/tiles/bytes/100?{}", connections=8, seconds=100):
    """Asks for `count` URLs, pipelined, or for as many as it can in that time."""
    deadline = time.monotonic() + seconds

    def work(first):
        connection = node.connect()
        connection.connect()
        for at in range(first * 200, count, connections * 200):
            if time.monotonic() > deadline:
                return
            numbers = range(at, min(at + 200, count))
            heads = (f"GET {path.format(number)} HTTP/1.1\r\nhost: localhost\r\n\r\n" for number in numbers)
            connection.sock.sendall("".join(heads).encode())
            left, tail = len(numbers), b""
            while left:
                data = tail + need(connection.sock.recv(1 << 20), "the edge hung up")
                left, tail = left - data.count(b"HTTP/1.1 "), data[-8:]

    with ThreadPoolExecutor(connections) as pool:
        list(pool.map(work, range(connections)))
