"""Chromium sends a POST again if it ends before any head, unseen by the page. So the edge must end none that way."""

import json
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from rig import HOST, Rig
from test_chromium import browse

ORDERS = 30
# The page waits until it has the protocol, and then tells what each order's fetch gave it.
PAGE = """<!doctype html><link rel="icon" href="data:,"><script type="module">
const wanted = location.hash.slice(1), results = [];
for (let tries = 0; tries < 500; tries++) {
  const url = new URL(`/ping?${tries}`, location).href;
  await (await fetch(url)).text();
  await new Promise(done => setTimeout(done, 50));
  if (performance.getEntriesByName(url)[0]?.nextHopProtocol == wanted) break;
}
for (let order = 0; order < %d; order++) {
  results.push(await fetch(`/orders/${order}`, { method: "POST", body: "item=7" }).then(
    response => response.text().then(() => `${response.status} whole`, () => `${response.status} broken`),
    () => "no head"));
}
const last = new URL("/ping?last", location).href;
await (await fetch(last)).text();
await new Promise(done => setTimeout(done, 50));
const protocol = performance.getEntriesByName(last)[0].nextHopProtocol;
await fetch("/verdict", { method: "PUT", body: JSON.stringify({ protocol, results }) });
</script>"""


class Shop(ThreadingHTTPServer):
    """Runs each order, and dies before its answer or within it."""

    def __init__(self) -> None:
        super().__init__((HOST, 0), Handler)
        self.runs: Counter[str] = Counter()
        self.verdict: object = None


class Handler(BaseHTTPRequestHandler):
    server: Shop

    def do_GET(self) -> None:
        page = (PAGE % ORDERS).encode() if self.path == "/" else b""
        self.wfile.write(
            b"HTTP/1.0 200 OK\r\ncontent-type: text/html\r\ncontent-length: %d\r\n\r\n%b" % (len(page), page)
        )

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        self.server.runs[self.path] += 1
        # The edge holds an ordinary success until its end, but passes an event stream's head on.
        if kind := [b"", b"application/json", b"text/event-stream"][int(self.path.rpartition("/")[2]) % 3]:
            head = b"HTTP/1.1 200 OK\r\ncontent-type: %b\r\ntransfer-encoding: chunked\r\n\r\n" % kind
            self.wfile.write(head + b'9\r\n{"order":\r\n')

    def do_PUT(self) -> None:
        self.server.verdict = json.loads(self.rfile.read(int(self.headers["content-length"])))
        self.wfile.write(b"HTTP/1.0 204 No Content\r\n\r\n")

    def log_message(self, format: str, *args: object) -> None:
        pass


@pytest.mark.parametrize("way", ["alt-svc", "lossy link", "http2"])
def test_a_post_whose_answer_breaks_off_runs_once_and_its_page_sees_a_head(rig: Rig, way: str) -> None:
    with Shop() as shop:
        Thread(target=shop.serve_forever, daemon=True).start()
        port = rig.edge(shop.server_port)
        # Naming the host lets its QUIC have a private root. With another port, QUIC is found by alt-svc.
        flags = {"alt-svc": [f"--origin-to-force-quic-on={HOST}:1"], "http2": ["--disable-quic"]}.get(way)
        protocol = "h2" if way == "http2" else "h3"
        browse(rig, shop, rig.link(port) if way == "lossy link" else port, f"#{protocol}", flags)
        shop.shutdown()
    assert shop.runs == {f"/orders/{order}": 1 for order in range(ORDERS)}
    results = ["502 whole", "502 whole", "200 broken"] * (ORDERS // 3)
    assert shop.verdict == {"protocol": protocol, "results": results}
