#!/usr/bin/env python3
"""Right: no paid key runs again after the restore runbook, or else the import is refused.

One client sends UUIDs as 32 digits (Python's uuid4().hex), and the shop's column is a `uuid`. With --control it is `text`.
"""

import uuid

from kits.tools import BACK_UP, RESTORE, operate, put
from rig import CONTROL, Edge, key, ledger, main, need, run, till
from rig.postgres import database


def shows() -> bool:
    shop, edge = database(), Edge(backend := till())
    need(edge.pay(key()).status == 201, "an earlier payment")
    run("bash", "-c", BACK_UP)
    names = [uuid.uuid4().hex, "{" + key() + "}"]
    need(all(edge.pay(name).status == 201 for name in names), "the payments")
    rows = ",".join(f"('{it.headers['idempotency-key']}')" for it in backend.seen)
    run(
        "psql",
        shop,
        "-c",
        f"CREATE TABLE charges (key {'text' if CONTROL else 'uuid'}); INSERT INTO charges VALUES {rows}",
    )
    edge.stop()
    run("bash", "-c", RESTORE)
    ledger("identity", "--change")
    edge = Edge(backend)
    put("paid.csv", run("psql", shop, "--csv", "-c", "SELECT key FROM charges").decode())
    if operate("import", "paid.csv", "--host", "localhost").code:
        need(not CONTROL, "the import")
        return False
    ledger("identity", "--accept-loss")
    print("retries:", [edge.pay(name).status for name in names], "charges:", len(backend.seen))
    return len(backend.seen) > 3


main(shows)
