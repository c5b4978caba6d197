#!/usr/bin/env python3
"""`ledger spread` moves 256 keys in a batch whatever their size, and gives a batch 5 s. With responses of 60 kB and a link of
4 Mbit/s from the operator to the new shard, it fails at every run, and half of the slots stay moving.

--control leaves the link fast.
"""

import concurrent.futures

from cut import *

RATE = 500_000


def slow(to):
    listener = socket.create_server(("127.0.0.1", number := port()))

    def pump(a, b):
        try:
            while data := a.recv(1 << 14):
                b.sendall(data), time.sleep(0 if CONTROL else len(data) / RATE)
        except OSError:
            pass
        a.close(), b.close()

    def run():
        while True:
            a, b = listener.accept()[0], socket.create_connection(("127.0.0.1", to))
            for pair in ((a, b), (b, a)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=run, daemon=True).start()
    return types.SimpleNamespace(port=number)


class Receipts(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_POST(self):
        self.rfile.read(int(self.headers.get("content-length", 0)))
        self.wfile.write(b"HTTP/1.1 201 X\r\ncontent-length: 60000\r\n\r\n" + b"x" * 60000)

    do_GET = do_OPTIONS = do_POST


def case():
    pg, server = Postgres("pg"), http.server.ThreadingHTTPServer(("127.0.0.1", port()), Receipts)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    backend, (s0, s1) = types.SimpleNamespace(url=f"http://127.0.0.1:{server.server_port}"), stores(pg, "s0", "s1")
    edge = Edge(backend, [s0])
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        need(sum(pool.map(lambda _: edge.pay(key()).status == 201, range(3500))) > 3400, "payments failed")
    ledger([s0, s1], "join")
    edge.stop(), edge.write(backend, [s0, s1]), edge.start()
    shards = [s0, url(slow(pg.port), "s1")]
    has_failed = all(ledger(shards, "spread", check=False).returncode for _ in range(3))
    ledger(shards, "shards")
    return has_failed


main(case)
