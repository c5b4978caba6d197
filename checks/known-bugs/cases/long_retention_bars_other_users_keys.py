#!/usr/bin/env python3
"""After `migrate --per-user` of a ledger that only 0.3.0 has used, one user's old order number bars no other user.

The ledger has a retention of 30 days. --control gives it 28. `retention --shorten` only saves the wait.
"""

import json

from rig import CONTROL, Edge, ledger, main, run, stored_by, till, wait_until

ROUTE = '[[route]]\nhost = "users.test"\nuser = { jwks = "keys.json", any_audience = true }\nrefused_statuses = []'


def shows():
    _, other = stored_by("0.3.0")
    millis = (28 if CONTROL else 30) * 86_400_000
    run("sqlite3", "ledger.db", f"UPDATE retention SET millis = {millis}; UPDATE ledger SET horizon = now - {millis}")
    ledger("migrate", "--per-user", "users.test=sub")
    edge = Edge(till(), ROUTE, top='key_retention = "2s"')
    ledger("retention", "--shorten", "2s")
    wait_until(lambda: json.loads(ledger("kept", "--json"))["addresses"], "the payer's record did not expire")
    print((paid := edge.pay("order-number-of-third_party", login=other, host="users.test")).text)
    return paid.status != 201


main(shows)
