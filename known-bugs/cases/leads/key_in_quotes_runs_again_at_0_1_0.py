#!/usr/bin/env python3
"""This release runs a payment with a bare key. Its retry has the key in quotes, reaches an edge of 0.1.0, and runs again.

--control repeats the bare key.
"""

from common import *


def shows():
    need("LARKWIRE_RELEASED" in os.environ, "set $LARKWIRE_RELEASED to the binary of 0.1.0")
    backend, charges = till()
    old, new, bare = Edge(backend, binary=os.environ["LARKWIRE_RELEASED"]), Edge(backend), key()
    for edge, spelling in (new, bare), (old, bare if CONTROL else f'"{bare}"'):
        flags = ["-H", f"idempotency-key: {spelling}", "-H", "authorization: Bearer ann", "-d", "cents=1250"]
        print(curl(edge.url + "/pay", *flags).text)
        need(charges, "the payment did not run")
    return len(charges) > 1


main(shows)
