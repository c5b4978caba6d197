#!/usr/bin/env python3
"""`ledger show KEY --host HOST` says that a stored payment "never ran" if the host is written as the client and the backend see it,
with its port. `reconcile` accepts that form. --control leaves the port out.
"""

from kit import *


def case():
    backend, shards, k = Backend(), [DIR / "ledger.db"], key()
    edge = Edge(backend, shards)
    need(edge.pay(k).status == 201, "a payment failed")
    return (
        "never ran"
        in ledger(shards, "show", k, "--host", "localhost" if CONTROL else f"localhost:{edge.port}", check=False).text
    )


main(case)
