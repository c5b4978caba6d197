#!/usr/bin/env python3
"""Shard 0 is restored from a backup that was taken before the ledger grew. Once its identity is changed, it can never rejoin.

`identity --change --shard 0` with every shard listed is refused ("check its location"). With shard 0 alone listed it exits 0.
From then on every command that could mend the ledger is refused, and an edge with the full list takes no payment on any shard.

--control takes the backup after `spread`.
"""

from kit import *


def case():
    backend, shards = Backend(), [DIR / "shard0.db", DIR / "shard1.db"]
    edge = Edge(backend, shards[:1])
    need(all(edge.pay(key()).status == 201 for _ in range(10)), "a payment failed")
    sqlite_backup(shards[0], DIR / "before.db")
    ledger(shards, "join")
    edge.stop(), edge.write(backend, shards), edge.start()
    ledger(shards, "spread")
    sqlite_backup(shards[0], DIR / "after.db")
    keys = [key() for _ in range(20)]
    need(all(edge.pay(k).status == 201 for k in keys), "a first attempt failed")
    edge.stop()
    sqlite_restore(DIR / ("after.db" if CONTROL else "before.db"), shards[0])

    if ledger(shards, "identity", "--change", "--shard", 0, check=False).returncode:
        ledger(shards[:1], "identity", "--change", "--shard", 0, check=False)
        for words in (["join"], ["join", "--replace", 0], ["identity", "--change", "--shard", 0], ["spread"], ["list"]):
            ledger(shards, *words, check=False)
    edge.start(wait=False)
    time.sleep(6)
    answers = collections.Counter(edge.pay(k).text for k in keys)
    say("retries at an edge with both shards:", dict(answers))
    return not answers["201 replayed"]


main(case)
