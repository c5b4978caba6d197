#!/usr/bin/env python3
"""`ledger join --replace N` exits 0 on a shard that was restored from a backup, and records no loss.

Shard 1 is lost, and the new server is filled from the last backup. The operator runs `join --replace 1`, which the manual says
counts as lost commits. It neither refuses the store nor changes its identity, and prints what a real replacement prints.

--control gives it an empty store.
"""

from kit import *


def case():
    backend, shards = Backend(), [DIR / "shard0.db", DIR / "shard1.db"]
    edge = Edge(backend, shards)
    need(all(edge.pay(key()).status == 201 for _ in range(10)), "a payment failed")
    sqlite_backup(shards[1], DIR / "backup.db")
    keys = [key() for _ in range(20)]
    need(all(edge.pay(k).status == 201 for k in keys), "a first attempt failed")
    edge.stop()
    sqlite_remove(shards[1]) if CONTROL else sqlite_restore(DIR / "backup.db", shards[1])
    if ledger(shards, "join", "--replace", 1, check=False).returncode:
        return False
    edge.start()
    say("retries:", dict(collections.Counter(edge.pay(k).text for k in keys)))
    twice = [k for k in keys if backend.runs[k] > 1]
    say(f"{len(twice)} of 20 payments ran twice")
    return bool(twice)


main(case)
