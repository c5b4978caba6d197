#!/usr/bin/env python3
"""Two services share a ledger and a machine, and each has an edge whose route names no host. Both reach their backends
through one mesh proxy, which goes by a constant header that each route sets. The rides edge dies in a payment that has
charged. The shop's edge asks the shop's table, believes its void with no sample, and the ledger then says `absent`.

--control gives the shop another address for the same proxy.
"""

import time

from kits.payments import SETTLING, Till, later
from rig import CONTROL, Backend, Edge, key, main, need, wait_until


def shows():
    rides, shop = Till(charge=lambda it: time.sleep(it.body == b"slow") or (201, b"receipt")), Till()
    mesh, twin = (Backend(lambda it: {"rides": rides, "shop": shop}[it.headers["x-service"]].handle(it)) for _ in "ab")
    route = SETTLING + 'request_headers.set = {{ x-service = "{}" }}'
    need(Edge(twin if CONTROL else mesh, route.format("shop")).pay(host="shared.test").status == 201, "the shop")
    edge, name = Edge(mesh, route.format("rides")), key()
    need(edge.pay(host="api.test").status == 201, "a first ride")
    later(lambda: edge.pay(name, host="api.test", body="slow"))
    wait_until(lambda: b"slow" in rides.charges, "a charge")
    edge.kill()
    time.sleep(12)
    edge = Edge(mesh, route.format("rides"))
    status = edge.pay(name, "-X", "OPTIONS", "-H", "larkwire-query: status", host="api.test", body="")
    print("status:", status.text, "\nretry:", (retry := edge.pay(name, host="api.test", body="slow")).text)
    return status.verdict == "absent" or retry.body != b"receipt"


main(shows)
