#!/usr/bin/env python3
"""`ledger spread` over three PostgreSQL shards fails on a ledger of a few million keys, and fails the same way each time.

While it copies keys to one shard, its connection to the other lies idle, and its own `idle_session_timeout = 30s` ends that. It
does not reconnect, and it fails before it has recorded any progress.

One payment is made, and its row is copied under random addresses to stand for KEYS payments (default 3,000,000, which is ten minutes
at the manual's 5,000 a second). It takes a few minutes and 3 GB of disk. --control keeps the operator's connections from lying idle:
it grows to two shards, which are both in use throughout.
"""

from kit import *

KEYS = int(os.environ.get("KEYS", "3_000_000"))


def case():
    backend, servers = Backend(), [Postgres(f"shard{n}") for n in range(2 if CONTROL else 3)]
    shards = [server.url for server in servers]
    edge, paid = Edge(backend, shards[:1]), key()
    need(edge.pay(paid).status == 201, "a payment failed")
    servers[0].sql(
        f"INSERT INTO larkwire.settled SELECT md5(n::text)::uuid AS id, settled_at, record "
        f"FROM generate_series(1, {KEYS}) AS n, larkwire.settled ORDER BY id"
    )
    say(f"the ledger holds {KEYS + 1} keys")
    ledger(shards, "join")
    edge.stop(), edge.write(backend, shards), edge.start()
    for _ in range(int(os.environ.get("TRIES", "1"))):
        began = time.monotonic()
        if ledger(shards, "spread", check=False).returncode == 0:
            need(CONTROL or time.monotonic() - began > 65, "the copy was too quick to tell; raise KEYS")
            return False
        ledger(shards, "shards")
    return True


main(case)
