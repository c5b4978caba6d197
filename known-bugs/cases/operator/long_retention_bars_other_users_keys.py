#!/usr/bin/env python3
"""Right: after `migrate --per-user` of a ledger that only 0.3.0 has used, one user's old order number bars no other user.

The edge of 0.3.0 has `key_retention = "30d"`. --control gives it "28d". `retention --shorten` only saves the wait.
"""

import json
import time

from rig import CONTROL, V3, WITH_USER, Backend, Edge, ledger, main, need, tokens, wait_until


def shows():
    stores, backend, (first, second) = ["ledger.db"], Backend(), tokens("user-1", "user-2")
    old = Edge(backend, stores, V3, WITH_USER, f'key_retention = "{28 if CONTROL else 30}d"')
    need(old.pay("order-17", "first", first).status == 201, "0.3.0 did not pay")
    time.sleep(3)
    old.stop()
    ledger(stores, "migrate", "--per-user", "localhost=sub")
    edge = Edge(backend, stores, routes=WITH_USER, top='key_retention = "2s"')
    ledger(stores, "retention", "--shorten", "2s")
    wait_until(
        lambda: json.loads(ledger(stores, "kept", "--json").stdout)["addresses"], "user 1's record did not expire"
    )
    paid = edge.pay("order-17", "second", second)
    print("user 2's first payment of an order 17:", paid)
    return paid.status != 201


main(shows)
