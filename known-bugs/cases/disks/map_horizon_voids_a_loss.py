#!/usr/bin/env python3
"""The refusal of lost keys never begins on a shard whose backup is older than the map's horizon.

key_retention is 20 s. Shard 0 is backed up after `join`, and `spread` follows 35 s later. Shard 0 is then restored as documented.
While shard 1 is down, nothing moves shard 0's clock forward, so its own horizon stays before the loss. Lost keys run all the same.

--control takes the backup just before `spread`.
"""

from kit import *


def case():
    backend, other = Backend(), Postgres("pg1")
    first = Postgres("pg0")
    shards, top = [first.url, other.url], 'key_retention = "20s"'
    edge = Edge(backend, shards[:1], top=top)
    need(edge.pay(key()).status == 201, "a payment failed")
    ledger(shards, "join")
    edge.stop(), edge.write(backend, shards, top), edge.start()
    if not CONTROL:
        first.backup()
    time.sleep(35)
    if CONTROL:
        first.backup()
    ledger(shards, "spread")
    keys = [key() for _ in range(20)]
    need(all(edge.pay(k).status == 201 for k in keys), "a first attempt failed")
    edge.stop()
    first.stop(), first.restore()
    ledger(shards, "identity", "--change", "--shard", 0)
    other.stop()
    edge.start(wait=False)
    time.sleep(6)
    say(
        "shard 0's loss less its own horizon, in ms:",
        first.sql("SELECT noticed_at - horizon FROM larkwire.losses, larkwire.ledger"),
    )
    say("retries:", dict(collections.Counter(edge.pay(k).text for k in keys)))
    twice = [k for k in keys if backend.runs[k] > 1]
    say(f"{len(twice)} of 20 payments ran twice")
    return bool(twice)


main(case)
