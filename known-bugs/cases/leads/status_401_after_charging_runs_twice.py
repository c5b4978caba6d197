#!/usr/bin/env python3
"""A handler charges, and then passes on another service's 401. The edge frees the key, and a retry charges again.

--control answers 502.
"""

from common import *


def shows():
    charges = []

    def answer(request):
        charges.append(request.headers["idempotency-key"])
        return reply(502 if CONTROL else 401, b"the mail service refused our key")

    edge, who = Edge(Backend(answer)), ["-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann"]
    for _ in range(2):
        print(curl(edge.url + "/pay", *who, "-d", "cents=1250").text)
    need(charges, "the payment did not run")
    print(f"{len(charges)} charge(s)")
    return len(charges) > 1


main(shows)
