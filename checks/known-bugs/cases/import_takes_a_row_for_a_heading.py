#!/usr/bin/env python3
"""Right: a sound export of psql is imported, whatever text its other columns hold.

One customer has bought a "Key". With --control it is a "Lock".
"""

from kits.tools import operate, put
from rig import CONTROL, Edge, key, main, need, run, till
from rig.postgres import database


def shows() -> bool:
    shop, edge, names = database(), Edge(till()), [key(), key()]
    need(all(edge.pay(name).status == 201 for name in names), "the payments")
    rows = f"('{names[0]}', 'Helmet'), ('{names[1]}', '{'Lock' if CONTROL else 'Key'}')"
    export = f"SELECT * FROM (VALUES {rows}) AS charges (idempotency_key, item)"
    put("paid.csv", run("psql", shop, "--csv", "-c", export).decode())
    return operate("import", "paid.csv", "--host", "localhost").code != 0


main(shows)
