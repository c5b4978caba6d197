#!/usr/bin/env python3
"""A third-party client retries a payment after `key_retention`, and it runs again.

--control keeps the default retention.
"""

from common import *


def shows():
    backend, charges = till()
    edge = Edge(backend, top="" if CONTROL else 'key_retention = "3s"')
    flags = ["-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann", "-d", "cents=1250"]
    need(curl(edge.url + "/pay", *flags).status == 201, "the payment did not run")
    time.sleep(12)
    print("retry:", curl(edge.url + "/pay", *flags).text)
    return len(charges) > 1


main(shows)
