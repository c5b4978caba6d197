#!/usr/bin/env python3
"""Rider 17 and driver 17 have tokens of two issuers. On a per-user host, the driver gets 403 for the rider's key.

--control makes the driver number 18.
"""

from common import *


def shows():
    rider, driver = bearer(iss="riders", sub="17"), bearer(iss="drivers", sub="18" if CONTROL else "17")
    edge = Edge(till()[0], '[[route]]\nuser = { jwks = "keys.json" }')
    stop(edge)
    scoped = command(LARKWIRE, "ledger", "scope", "--per-user", "localhost=sub", "--ledger", edge.ledger)
    need(scoped.code == 0, scoped.error)
    edge.start()
    flags = ["-H", "idempotency-key: 1", "-d", "cents=1250"]
    need((fare := curl(edge.url + "/riders/pay", "-H", rider, *flags)).status == 201, fare.body)
    print("the driver:", (payout := curl(edge.url + "/drivers/payout", "-H", driver, *flags)).text)
    return payout.status != 201


main(shows)
