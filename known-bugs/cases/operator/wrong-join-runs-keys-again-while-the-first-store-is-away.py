#!/usr/bin/env python3
"""F430's mistyped `join`, and then an edge that restarts with the right list while its real store cannot be reached. It never sees
that this store is a ledger of its own, so the two foreign shards run its keys again.

--control leaves the store within reach.
"""

import concurrent.futures

from cut import *


def case():
    backend, pg = Backend(), Postgres("pg")
    s0, typo, s1, s2 = stores(pg, "s0", "typo", "s1", "s2")
    edge, keys, relay = Edge(backend, [s0]), [key() for _ in range(20)], Relay(pg.port)
    need(pay_all(edge, keys) == {"201": 20}, "a payment failed")
    ledger([typo, s1, s2], "join", check=False), edge.stop()
    if not CONTROL:
        relay.cut()
    edge = Edge(backend, [url(relay, "s0"), s1, s2], wait=False)
    time.sleep(2)
    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        say("retries:", dict(collections.Counter(pool.map(lambda it: edge.pay(it).text, keys))))
    return twice(backend)


main(case)
