#!/usr/bin/env python3
"""An edge on a ledger of 0.3.0 refuses every payment until the migration, and tells its balancer that it is ready.

--control migrates first.
"""

from common import *

ROUTE = "[[route]]\nrefused_statuses = []"


def shows():
    backend = till()[0]
    stop(old := Edge(backend, ROUTE, binary=os.environ["LARKWIRE_0_3_0"]))
    if CONTROL:
        need(command(LARKWIRE, "ledger", "migrate", "--ledger", old.ledger).code == 0, "no migration")
    edge = Edge(backend, ROUTE)
    paid = curl(edge.url + "/pay", "-H", f"idempotency-key: {key()}", "-d", "cents=1250")
    ready = curl(f"http://127.0.0.1:{edge.admin}/ready")
    print(f"payment: {paid.text}; ready: {ready.text}")
    return (paid.status, ready.status) == (503, 200)


main(shows)
