#!/usr/bin/env python3
"""0.2.0 redirects a payment to its own URL with the query sorted. An edge of this release then refuses it there, and it never runs.

--control has this release redirect it.
"""

from common import *


def shows():
    backend = Backend(
        lambda it: reply(201) if it.target == "/pay?a=1&b=2" else reply(307, b"", "location: /pay?a=1&b=2")
    )
    routes, payment = "[[route]]\nrefused_statuses = [307]", ["-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    first = Edge(backend, routes, binary=None if CONTROL else os.environ["LARKWIRE_0_2_0"])
    need(curl(first.url + "/pay?b=2&a=1", *payment).status == 307, "no redirect")
    print((followed := curl(Edge(backend, routes).url + "/pay?a=1&b=2", *payment)).text)
    return followed.status != 201


main(shows)
