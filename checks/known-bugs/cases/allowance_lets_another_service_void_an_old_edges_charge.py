#!/usr/bin/env python3
"""Two services share a ledger, and their routes name no host. The shop has upgraded, and has run `voids --allow /`, as
the runbook for a bar says. The rides edge is still 0.6.0 ($LARKWIRE_0_6_0), and dies in a payment that has charged. The
shop's new edge believes its own table's void, and the ledger says `absent`.

--control leaves the allowance out.
"""

import os
import time

import rig
from kits.payments import SETTLING, Till, later
from rig import CONTROL, Edge, key, ledger, main, need, wait_until


def shows():
    rides, shop = Till(charge=lambda it: time.sleep(it.body == b"slow") or (201, b"receipt")), Till()
    need(Edge(shop, SETTLING).pay(host="shared.test").status == 201, "the shop")
    if not CONTROL:
        print(ledger("voids", "--allow", "/"))
    rig.LARKWIRE = os.environ["LARKWIRE_0_6_0"]
    edge, name = Edge(rides, SETTLING), key()
    later(lambda: edge.pay(name, host="api.test", body="slow"))
    wait_until(lambda: b"slow" in rides.charges, "a charge")
    edge.kill()
    time.sleep(12)
    edge = Edge(rides, SETTLING)
    status = edge.pay(name, "-X", "OPTIONS", "-H", "larkwire-query: status", host="api.test", body="")
    print("status:", status.text, "\nretry:", (retry := edge.pay(name, host="api.test", body="slow")).text)
    return status.verdict == "absent" or retry.body != b"receipt"


main(shows)
