#!/usr/bin/env python3
"""docs/payments.md: "On a route with `user`, a handle under another user's token gets only 410".

Alice pays at an edge of 0.2.0. After `migrate --per-user`, her handle gets her receipt under Bob's login.
The control pays after the migration. `--0.3.0` starts from that release.
"""

import sys

from rig import CONTROL, NEW, V2, V3, WITH_USER, Backend, Edge, ledger, main, need, phone, tokens


def shows() -> bool:
    alice, bob = tokens("alice", "bob")
    edge = Edge(Backend(), ["ledger.db"], V3 if "--0.3.0" in sys.argv else V2, routes=WITH_USER)
    payment = ([edge.port], "-d", "ride 5", "--handle", "handle")
    paid = None if CONTROL else phone(*payment, token=alice)
    edge.stop()
    ledger(["ledger.db"], "migrate", "--per-user", "localhost=sub")
    edge.binary = NEW
    edge.start()
    paid = paid or phone(*payment, token=alice)
    need(paid.status == 201, paid.gist)
    again = phone(*payment, token=bob)
    print(f"Alice: {paid.gist}\nBob: {again.gist}")
    return again.body == paid.body


main(shows)
