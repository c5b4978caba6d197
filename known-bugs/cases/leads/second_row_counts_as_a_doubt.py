#!/usr/bin/env python3
"""One payment on a route with `user` is left in doubt, and the gauge counts two. --control leaves out `user`."""

from common import *


def shows():
    token = bearer(sub="ann")
    edge = Edge(Backend(lambda request: None), "[[route]]\n" + ("" if CONTROL else 'user = { jwks = "keys.json" }'))
    need(
        curl(edge.url + "/pay", "-d", "10 EUR", "-H", f"idempotency-key: {key()}", "-H", token).verdict == "unknown",
        "no doubt",
    )
    time.sleep(1)
    gauge = next(line for line in edge.metrics().splitlines() if line.startswith("larkwire_payments_in_doubt"))
    print(gauge, "listed:", len(edge.doubts()))
    return gauge.endswith(" 2")


main(shows)
