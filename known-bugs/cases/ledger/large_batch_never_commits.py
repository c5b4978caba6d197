#!/usr/bin/env python3
"""After one burst of large responses on a slow link to the ledger, an edge never takes a payment again, even when idle.

A proxy holds the link from the edge to one plain PostgreSQL server to 5 Mbit/s. 100 payments get responses of 60 kB at about the
same time: 6 MB, or 10 s of that link. Then there is one small payment a second.

--control sends the same 100 payments in groups of 20, and all are stored.
"""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Edge, Server, free_port, main, new_key, say, wait_for

BYTES_A_SECOND = 625_000


def slow_proxy(target):
    """Each connection has that rate to itself, so what the edge has given up on takes nothing from its next try."""
    listener = socket.create_server(("127.0.0.1", free_port()))

    def pump(source, sink, is_slow):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 14):
                time.sleep(is_slow * len(data) / BYTES_A_SECOND)
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", target))
            for end in ends:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=(*ends, True), daemon=True).start()
            threading.Thread(target=pump, args=(*ends[::-1], False), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def scenario(rig):
    server = Server(rig, "ledger")
    edge = Edge(rig, server.url.replace(f":{server.port}/", f":{slow_proxy(server.port)}/"))
    edge.pay_until_answered(new_key())
    with ThreadPoolExecutor(100) as pool:
        for size in [20] * 5 if CONTROL else [100]:
            answers = list(
                pool.map(lambda key: edge.pay(key, x_size=60_000, x_wait=2).status, [new_key() for _ in range(size)])
            )
            say(f"{size} payments were answered with", {status: answers.count(status) for status in set(answers)})
    start = time.monotonic()
    resumed = wait_for(None, lambda: edge.pay(new_key()).status == 200, 90, 1)
    say(f"a small payment {'ran after' if resumed else 'has had 503 for'} {time.monotonic() - start:.0f} s")
    print("       ", edge.log.read_text().splitlines()[-1][:200])
    return not resumed


main(scenario)
