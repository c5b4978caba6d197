#!/usr/bin/env python3
"""Shard 1 is replaced while an edge is cut off with its old store. The operator rightly does not say that it has stopped. Then shard 0 is
restored in place, with the manual's `identity --change --shard 0 --old-stores-stopped`. That ends shard 1's time too, silently, so what the
cut-off edge charges is charged again within its retention. --control leaves the flag out."""

from kit import *


class Relay:
    def __init__(self, to):
        self.port, self.socks = port(), []
        self.server = socket.create_server(("127.0.0.1", self.port))
        threading.Thread(target=self.serve, args=[to], daemon=True).start()

    def serve(self, to):
        try:
            while True:
                pair = [self.server.accept()[0], socket.create_connection(("127.0.0.1", to))]
                self.socks += pair
                for ends in (pair, pair[::-1]):
                    threading.Thread(target=self.pump, args=ends, daemon=True).start()
        except OSError:
            pass

    def pump(self, source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
        except OSError:
            pass

    def cut(self):
        for it in [self.server, *self.socks]:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def case():
    backend, (first, old, new), top = (
        Backend(),
        [Postgres(it) for it in ("first", "old", "new")],
        'key_retention = "30s"',
    )
    relay = Relay(first.port)
    far = Edge(backend, [first.url.replace(str(first.port), str(relay.port)), old.url], top)
    need(all(far.pay(key()).status == 201 for _ in range(10)), "a payment failed")
    relay.cut()
    began, shards = time.monotonic(), [first.url, new.url]
    ledger(shards, "join", "--replace", 1)
    near = Edge(backend, shards, top)
    first.client("pg_dump", "--schema=larkwire", "--file=backup.sql")
    drop = "DROP TABLE IF EXISTS larkwire.sessions; DROP SCHEMA IF EXISTS larkwire CASCADE"
    first.client("psql", "--single-transaction", "--set=ON_ERROR_STOP=1", f"--command={drop}", "--file=backup.sql")
    ledger(shards, "identity", "--change", "--shard", 0, *([] if CONTROL else ["--old-stores-stopped"]))
    time.sleep(began + 26 - time.monotonic())
    keys, paid_at = [key() for _ in range(20)], time.monotonic()
    threads = [threading.Thread(target=far.pay, args=[k]) for k in keys]
    [it.start() for it in threads], [it.join() for it in threads]
    keys = [k for k in keys if backend.runs[k]]
    need(keys, "the cut-off edge took no payment")
    time.sleep(paid_at + 24 - time.monotonic())
    say("retries 24 s later:", dict(collections.Counter(near.pay(k).text for k in keys)))
    twice = sum(backend.runs[k] > 1 for k in keys)
    say(f"{twice} of {len(keys)} payments ran twice")
    return twice > 0


main(case)
