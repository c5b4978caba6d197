#!/usr/bin/env python3
"""A rider pays under the key 1, and gets a 302. A driver, at a route with another claim, then gets 403 for that key.

--control answers 303.
"""

from common import *


def shows():
    rider, driver = bearer(sub="ann"), bearer(driver_id="17")
    receipt = reply(303 if CONTROL else 302, b"", "location: /receipt")
    route = '[[route]]\npath = "{}"\nuser = {{ jwks = "keys.json", claim = "{}" }}\n'.format
    backend = Backend(lambda it: receipt if it.target == "/riders" else reply(201))
    edge = Edge(backend, route("/riders", "sub") + route("/drivers", "driver_id"))
    flags = ["-H", "idempotency-key: 1", "-d", "cents=1250"]
    need(curl(edge.url + "/riders", "-H", rider, *flags).status in (302, 303), "the rider's did not run")
    print("the driver:", (payout := curl(edge.url + "/drivers", "-H", driver, *flags)).text)
    return payout.status != 201


main(shows)
