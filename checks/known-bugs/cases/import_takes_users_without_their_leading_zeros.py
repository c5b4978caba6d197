#!/usr/bin/env python3
"""Right: no paid key runs again after the restore runbook, or else the import is refused.

The shop's column of customer numbers is an INTEGER, which drops leading zeros as a spreadsheet does. --control has TEXT.
"""

from kits.operator import BACK_UP, login, operate, publish, put, restore, signing_key
from rig import CONTROL, Edge, ledger, main, need, run, till

ROUTE = '[[route]]\nuser = { jwks = "keys.json", any_audience = true }'


def shows() -> bool:
    publish(signing_key("issuer"))
    ledger("init", "--per-user", "localhost=sub")
    edge = Edge(backend := till(), ROUTE)
    orders = [("ride-1", "104217"), ("ride-2", "004217"), ("ride-3", "000031"), ("ride-4", "004217")]
    for name, user in orders:
        if name == "ride-4":
            run("bash", "-c", BACK_UP)
        need(edge.pay(name, login=login("issuer", user)).status == 201, "a payment")
    rows = ",".join(map(str, orders))
    run(
        "sqlite3",
        "shop.db",
        f"CREATE TABLE paid (key, user {'TEXT' if CONTROL else 'INTEGER'}); INSERT INTO paid VALUES {rows}",
    )
    edge = restore(edge, backend, ROUTE)
    put("paid.csv", run("sqlite3", "-csv", "-header", "shop.db", "SELECT * FROM paid"))
    if operate("import", "paid.csv", "--host", "localhost").code:
        need(not CONTROL, "the import")
        return False
    ledger("identity", "--accept-loss")
    print("retry:", edge.pay("ride-4", login=login("issuer", "004217")).text)
    return len(backend.seen) > len(orders)


main(shows)
