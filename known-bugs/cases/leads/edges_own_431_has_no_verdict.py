#!/usr/bin/env python3
"""A payment has run. Its retry has a head of 70 kB, and gets a 431 with no verdict, as if that were the payment's answer.

--control has a small head.
"""

from common import *


def shows():
    payment = [
        Edge(till()[0]).url + "/pay",
        "--http1.1",
        "-H",
        "authorization: Bearer ann",
        "-H",
        f"idempotency-key: {key()}",
        "-d",
        "cents=1250",
    ]
    need(curl(*payment).status == 201, "it did not run")
    print((retry := curl(*payment, "-H", "baggage: " + "a" * (10 if CONTROL else 70_000))).text)
    need(retry.status, "no answer")
    return not retry.verdict


main(shows)
