#!/usr/bin/env python3
"""curl pays at 0.2.0. After the migration, its identical retry gets 403 in place of the receipt.

--control pays at 0.3.0.
"""

from common import *

ROUTE = "[[route]]\nrefused_statuses = []"


def shows():
    backend = till()[0]
    payment = ["-H", "authorization: Bearer ann", "-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    old = Edge(backend, ROUTE, binary=os.environ["LARKWIRE_0_3_0" if CONTROL else "LARKWIRE_0_2_0"])
    need(curl(old.url + "/pay", *payment).status == 201, "it did not run")
    stop(old)
    need((done := command(LARKWIRE, "ledger", "migrate", "--ledger", old.ledger)).code == 0, done.error)
    old.binary = LARKWIRE
    old.start()
    print("retry:", (retry := curl(old.url + "/pay", *payment)).text)
    return retry.verdict != "replayed"


main(shows)
