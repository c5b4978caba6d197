#!/usr/bin/env python3
"""Rider 17 and driver 17 have tokens of two issuers. The rider has used a key, and the driver gets 403 for it.

--control makes the driver number 18.
"""

from common import *


def shows():
    rider, driver = bearer(iss="riders", sub="17"), bearer(iss="drivers", sub="18" if CONTROL else "17")
    route = '[[route]]\npath = "/{0}"\nuser = {{ jwks = "keys.json", issuer = "{0}" }}\n'
    edge = Edge(till()[0], route.format("riders") + route.format("drivers"))
    flags = ["-H", "idempotency-key: 1", "-d", "cents=1250"]
    need(curl(edge.url + "/riders/pay", "-H", rider, *flags).status == 201, "the rider's did not run")
    print("the driver:", (payout := curl(edge.url + "/drivers/payout", "-H", driver, *flags)).text)
    return payout.status != 201


main(shows)
