#!/usr/bin/env python3
"""A handler runs too long, and its framework answers 408 while it goes on. The edge frees the key, and a retry runs it again.

NestJS's timeout interceptors answer so. The control answers 504.
"""

from common import *


def shows():
    charges = []

    def answer(request):
        charges.append(request.headers["idempotency-key"])
        return reply(504 if CONTROL else 408, b"the handler is taking too long")

    edge, who = (
        Edge(Backend(answer), "[[route]]"),
        ["-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann"],
    )
    for _ in range(2):
        print(curl(f"https://api.test:{edge.port}/pay", *who, "-d", "cents=1250").text)
    need(charges, "the payment did not run")
    print(f"the backend charged it {len(charges)} time(s)")
    return len(charges) > 1


main(shows)
