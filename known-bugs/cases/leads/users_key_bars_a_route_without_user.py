#!/usr/bin/env python3
"""A key that a user has used at a route with `user` is refused at a route without.

--control sends the same requests in the other order.
"""

from common import *


def shows():
    flags = ["-H", bearer(sub="ann"), "-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    edge = Edge(till()[0], '[[route]]\npath = "/pay"\nuser = { jwks = "keys.json" }\n[[route]]')
    first, second = ["/notify", "/pay"] if CONTROL else ["/pay", "/notify"]
    need(curl(edge.url + first, *flags).status == 201, "the first did not run")
    print(second, (answer := curl(edge.url + second, *flags)).text)
    return answer.status != 201


main(shows)
