#!/usr/bin/env python3
"""A third party's client has paid at 0.2.0. After the migration, its retry gets 403 in place of the receipt.

--control starts from a ledger of 0.3.0.
"""

from rig import CONTROL, Edge, ledger, main, stored_by, till


def shows():
    payer, _ = stored_by("0.3.0" if CONTROL else "0.2.0")
    ledger("migrate")
    edge = Edge(till(), "[[route]]\nrefused_statuses = []")
    as_first_sent = ["-H", "content-type:", "-H", "accept:", "-H", "user-agent:", "-H", "accept-encoding: identity"]
    payment = {"login": payer, "host": "shared.test", "path": "/pay/third_party", "body": "10"}
    print("retry:", (retry := edge.pay("order-number-of-third_party", *as_first_sent, **payment)).text)
    return retry.verdict != "replayed"


main(shows)
