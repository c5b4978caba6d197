#!/usr/bin/env python3
"""Right: a restore loses only the payments that ran after the backup, so importing those keeps every key used.

Keys are paid, a second shard joins and is backed up, and the keys are spread. A third shard joins, and its spread is
stopped just as it has begun. The second shard is then restored by the runbook, and every key that was paid since the
backup is imported. The first shard still holds the rows of all earlier keys. --control takes the backup after the first spread.
"""

from kits.recorded import operate, put
from rig import CONTROL, LARKWIRE, Edge, key, ledger, main, need, run, start, till, wait_until
from rig.postgres import database

DROP = "DROP TABLE IF EXISTS larkwire.runs; DROP SCHEMA IF EXISTS larkwire CASCADE"


def shows():
    (first, second, third), backend = [database() for _ in range(3)], till()
    two, shards = f"{first} {second}", f"{first} {second} {third}"
    ledger("init", store=first)
    ledger("join", store=two)
    edge = Edge(backend, ledger=two)
    earlier, later = [key() for _ in range(80)], [key() for _ in range(5)]
    need(all(edge.pay(name).status == 201 for name in earlier), "the earlier payments")
    if CONTROL:
        ledger("spread", store=two)
    run("pg_dump", "--schema=larkwire", "--file=backup.sql", second)
    ledger("spread", store=two)
    need(all(edge.pay(name).status == 201 for name in later), "the later payments")
    edge.stop()

    ledger("join", store=shards)
    before = ledger("shards", store=shards)
    spread = start(LARKWIRE, "ledger", "spread", "--ledger", shards)
    wait_until(lambda: ledger("shards", store=shards) != before, "the second spread", 20)
    spread.kill()
    print(before, ledger("shards", store=shards))

    run("psql", second, "--single-transaction", "--set=ON_ERROR_STOP=1", f"--command={DROP}", "--file=backup.sql")
    put("paid.csv", "".join(f"{name}\n" for name in later))
    steps = [
        ("identity", "--change", "--shard", 1),
        ("import", "paid.csv", "--host", "localhost", "--no-overlap"),
        ("identity", "--accept-loss"),
        ("spread",),
    ]
    if not all(operate(*step, store=shards) for step in steps):
        need(not CONTROL, "the recovery")
        return False
    edge = Edge(backend, ledger=shards)
    for name in earlier + later:
        edge.pay(name)
    print(again := len(backend.seen) - len(earlier + later), "keys ran again")
    return again


main(shows)
