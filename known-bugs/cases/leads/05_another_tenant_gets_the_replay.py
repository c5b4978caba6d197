#!/usr/bin/env python3
"""Two callers share a secret and a key, and differ in a header that names them. The second gets the first's receipt as a 201,
and its own payment never runs.

In the last cases that header is `x-user-id`, which payments.md says must match: the route lists `credential_headers`, or 0.1.0
wrote the record ($LARKWIRE_RELEASED). --control uses `x-user-id` on a default route.
"""

from common import *


def shows():
    def answer(request):
        return reply(201, b"receipt of " + request.headers[request.target.split("/")[-1]].encode())

    backend = Backend(answer)
    old = (
        None
        if CONTROL or "LARKWIRE_RELEASED" not in os.environ
        else Edge(backend, binary=os.environ["LARKWIRE_RELEASED"])
    )
    edge = Edge(backend, '[[route]]\n[[route]]\npath = "/listed"\ncredential_headers = ["x-partner-pass"]')
    shared = "authorization: Bearer 3f9a1c7e5b2d8046a1c7e5b2"
    cases = [(edge, "pay", shared, name) for name in ["x-tenant-slug", "x-account-number", "x-auth-request-user"]]
    cases += [(edge, "listed", "x-partner-pass: 3f9a1c7e5b2d8046a1c7e5b2", "x-user-id")]
    cases += [(old, "old", shared, "x-user-id")] if old else []
    showed = False
    for first, route, secret, name in [(edge, "pay", shared, "x-user-id")] if CONTROL else cases:
        flags = ["-H", f"idempotency-key: {key()}", "-H", secret, "-d", "cents=1250"]
        pay = lambda edge, who: curl(f"{edge.url}/{route}/{name}", "-H", f"{name}: {who}", *flags)  # noqa: B023
        need(pay(first, "ann").body == b"receipt of ann", "the payment did not run")
        print(f"/{route}, {name}: bob got {(bob := pay(edge, 'bob')).text}")
        showed |= b"ann" in bob.body.split()
    return showed


main(shows)
