#!/usr/bin/env python3
"""A slow answer from one shard moves the whole ledger's clock ahead for good.

Two shards, whose answers stall in turn for 1.8 s, well within the edge's limit of 5 s. No machine's clock is touched, and all settings
are the defaults. Keys are kept 10 minutes longer than a day, so a clock that gains over 0.7% expires them before the retention.

--control has no stalls.
"""

from kit import *

STALL, GAP, SECONDS = 1.8, 1.6, 100


class Relay:
    """Holds the server's answers back while `open` is clear."""

    def __init__(self, server):
        listener, self.open = socket.create_server(("127.0.0.1", port())), threading.Event()
        self.url = f"postgres://postgres@127.0.0.1:{listener.getsockname()[1]}/postgres"
        self.open.set()

        def pump(source, sink, is_answer):
            try:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while data := source.recv(1 << 16):
                    is_answer and self.open.wait()
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

        def serve():
            while True:
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", server.port))
                for ends in ((near, far, False), (far, near, True)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()


def case():
    backend, servers = Backend(), [Postgres(f"pg{n}") for n in range(2)]
    relays = [Relay(server) for server in servers]
    edge = Edge(backend, [relay.url for relay in relays])
    need(edge.pay(key()).status == 201, "a payment failed")

    def clock():
        return json.loads(ledger([server.url for server in servers], "identity", "--json", quiet=True).stdout)["clock"]

    def stall():
        while True:
            for relay in relays:
                relay.open.clear(), time.sleep(STALL), relay.open.set(), time.sleep(GAP)

    first, began = clock(), time.monotonic()
    if not CONTROL:
        threading.Thread(target=stall, daemon=True).start()
    while time.monotonic() - began < SECONDS:
        threading.Thread(target=edge.pay, args=(key(),), daemon=True).start()
        for _ in range(60):
            edge.pay("", None, None, "GET"), time.sleep(0.05)
    moved, passed = clock() - first, time.monotonic() - began
    say(f"in {passed:.0f} s the ledger's clock moved {moved} s")
    return moved > passed + 3


main(case)
