#!/usr/bin/env python3
"""A third-party client retries a payment over 30 days after `key_retention`, and it runs again. The month passes by SQL.

--control retries within that month.
"""

import sqlite3

from common import *


def shows():
    backend, charges = till()
    edge = Edge(backend, top='key_retention = "3s"')
    flags = ["-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann", "-d", "cents=1250"]
    need(curl(edge.url + "/pay", *flags).status == 201, "the payment did not run")
    time.sleep(12)
    with sqlite3.connect(edge.ledger, timeout=30) as ledger:
        aged = ledger.execute("UPDATE proofs SET settled_at = settled_at - ? * 86400000", [29 if CONTROL else 31])
        need(aged.rowcount == 1, "the key left no proof")
    time.sleep(5)
    print("retry:", curl(edge.url + "/pay", *flags).text)
    return len(charges) > 1


main(shows)
