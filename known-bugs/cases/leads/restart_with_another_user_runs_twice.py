#!/usr/bin/env python3
"""An edge is restarted with another claim as its route's `user`. A third-party retry with a fresh token then runs again.

--control restarts with the same claim.
"""

from common import *


def shows():
    backend, charges = till()
    edge, value = Edge(backend, '[[route]]\nuser = { jwks = "keys.json", claim = "sub" }'), key()

    def pay(token):
        return curl(edge.url + "/pay", "-H", token, "-H", f"idempotency-key: {value}", "-d", "cents=1250")

    need(pay(TOKENS[0]).status == 201, "the payment did not run")
    stop(edge)
    if not CONTROL:
        edge.config.write_text(edge.config.read_text().replace('"sub"', '"email"'))
    edge.start()
    print("retry:", pay(TOKENS[1]).text, f"; {len(charges)} charge(s)")
    return len(charges) > 1


TOKENS = [bearer(sub="7", email="ann@example.com", jti=serial) for serial in "12"]
main(shows)
