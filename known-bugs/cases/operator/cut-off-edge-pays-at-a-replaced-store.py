#!/usr/bin/env python3
"""Two shards. An edge loses shard 0, and keeps shard 1, which the operator replaces. Nobody runs --accept-loss. 70 s
later that edge still pays at the old store, and the keys' retries run again on the new one within their retention
(90 s). It takes two minutes. --control: the edge is not cut off."""

from more import *


class Relay:
    def __init__(self, to):
        self.port, self.sockets = port(), []
        self.listener = socket.create_server(("127.0.0.1", self.port))

        def pump(a, b):
            try:
                while data := a.recv(65536):
                    b.sendall(data)
            except OSError:
                pass

        def serve():
            try:
                while True:
                    a, b = self.listener.accept()[0], socket.create_connection(("127.0.0.1", to))
                    self.sockets += [a, b]
                    for pair in ((a, b), (b, a)):
                        pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        threading.Thread(target=pump, args=pair, daemon=True).start()
            except OSError:
                pass

        threading.Thread(target=serve, daemon=True).start()

    def cut(self):
        for it in [self.listener, *self.sockets]:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def case():
    shop, pg, top = Shop(), Postgres("pg"), 'key_retention = "90s"'
    relay, url = Relay(pg.port), lambda name, at=None: f"postgres://postgres@127.0.0.1:{at or pg.port}/{name}"
    for name in ("zero", "old", "new"):
        pg.sql(f"CREATE DATABASE {name}")
    stale = Edge(shop, [url("zero", relay.port), url("old")], top)
    until(lambda: all(post(stale, "/pay", key()).status == 201 for _ in range(10)), 20, "payments")
    if not CONTROL:
        relay.cut()
    cut_at, stores = time.monotonic(), [url("zero"), url("new")]
    ledger(stores, "join", "--replace", 1, quiet=True)
    fresh = Edge(shop, stores, top)
    time.sleep(70 - (time.monotonic() - cut_at))
    names, paid_at = [key() for _ in range(30)], time.monotonic()
    say("at the edge with the old list:", dict(collections.Counter(post(stale, "/pay", it).text for it in names)))
    until(lambda: all(post(fresh, "/pay", key()).status == 201 for _ in range(20)), 80, "the loss to lapse")
    say("retries at the right list:", dict(collections.Counter(post(fresh, "/pay", it).text for it in names)))
    twice = sum(shop.runs[it] > 1 for it in names)
    say("charged twice:", twice, f"of 30, {time.monotonic() - paid_at:.0f} s apart")
    return twice > 0


main(case)
