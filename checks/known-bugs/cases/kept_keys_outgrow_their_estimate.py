#!/usr/bin/env python3
"""Right: as undated keys expire on PostgreSQL, each takes about the 26 bytes that the manual plans for.

It shows at over four times that. --control first rewrites the table without its dead rows.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Edge, ledger, main, need, run, till, wait_until
from rig.postgres import database

KEYS = 3000


def shows():
    store = database()
    ledger("init", store=store)

    def sql(statement):
        return run("psql", store, "-Atc", statement)

    edge = Edge(till(), ledger=store, top='key_retention = "2s"')
    with ThreadPoolExecutor(16) as payers:
        failed = [paid for paid in payers.map(lambda _: edge.pay(), range(KEYS)) if paid.status != 201]
    need(not failed, failed[:1])
    wait_until(lambda: int(sql("SELECT kept FROM larkwire.ledger")) >= KEYS, "the keys did not expire")
    if CONTROL:
        sql("VACUUM FULL larkwire.kept")
    each = int(sql("SELECT pg_total_relation_size('larkwire.kept')")) // KEYS
    print(each, "bytes a key")
    return each > 4 * 26


main(shows)
