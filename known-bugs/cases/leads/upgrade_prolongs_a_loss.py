#!/usr/bin/env python3
"""0.2.0 notes a loss, and is upgraded. Once `key_retention` has passed, a new payment under an app's own key is still refused.

--control lets the retention pass before the upgrade.
"""

from common import *


def shows():
    backend, old = till()[0], os.environ["LARKWIRE_0_2_0"]
    start_edge = lambda binary: Edge(backend, top='key_retention = "5s"', binary=binary)
    stop(edge := start_edge(old))
    need(command(old, "ledger", "identity", "--change", "--ledger", edge.ledger).code == 0, "no new identity")
    edge = start_edge(old if CONTROL else None)
    third_party = lambda: curl(edge.url + "/pay", "-H", f"idempotency-key: {key()}", "-d", "cents=1250").status
    wait_until(lambda: time.sleep(1) or third_party() == 201, "the retention did not pass")
    stop(edge)
    print((own := ask(start_edge(None).url + "/pay", "-H", f"idempotency-key: {key()}", "-d", "cents=1250")).text)
    return own.status != 201


main(shows)
