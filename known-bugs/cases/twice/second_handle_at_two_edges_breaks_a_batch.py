#!/usr/bin/env python3
"""A healthy ledger takes payments (docs/ledger.md).

On a per-user host on PostgreSQL, a second handle for a paid order reaches two edges at once. Both write its first note, and one
edge's whole batch fails on `results_pkey`. --control sends both attempts to one edge.
"""

from crowd import *


async def load(edges: list[Edge]) -> None:
    callers = [Caller(edge) for edge in edges]
    for number in range(100):
        order = (f"u{number}", f"order-{number}", f"ride {number}")
        replies = [await callers[0].pay(*order, await callers[0].prepare())]
        second = await callers[0].prepare()
        replies += await asyncio.gather(*(caller.pay(*order, second) for caller in callers))
        need(all(reply.status == 201 for reply in replies), replies)


def shows() -> bool:
    write_keys()
    backend, server = QuickBackend(), Postgres()
    stores = [server.database()]
    server.sql("ALTER DATABASE larkwire SET commit_delay = 5000; ALTER DATABASE larkwire SET commit_siblings = 0")
    ledger(stores, "init")
    ledger(stores, "scope", "--per-user", "localhost=sub")
    first = Edge(backend, stores, routes=WITH_USER)
    asyncio.run(load([first, first if CONTROL else Edge(backend, stores, routes=WITH_USER)]))
    return "results_pkey" in pathlib.Path(f"{server.data}.log").read_text()


main(shows)
