#!/usr/bin/env python3
"""On a route with no `settle_path`, the ledger stalls for 7 s, as in a failover, just as a charged payment's receipt of
70 KB arrives. No process dies. The edge breaks the response off, and then stores only its status, so the payer never
gets the receipt. 0.6.0 delivered it.

--control leaves the stall out.
"""

import sqlite3
import threading
import time

from rig import CONTROL, Backend, Edge, key, main, reply

RECEIPT = b"r" * 70_000


def charge(_):
    if not CONTROL:
        lock = sqlite3.connect("ledger.db", isolation_level=None, check_same_thread=False)
        lock.execute("BEGIN IMMEDIATE")
        threading.Timer(7, lock.close).start()
    return reply(201, RECEIPT)


def shows():
    edge, name = Edge(Backend(charge), "[[route]]\nrefused_statuses = [401]"), key()
    first = edge.pay(name)
    print("the payer:", first.code, first.status, first.verdict, len(first.body), first.error)
    time.sleep(8)
    print("the retry:", (retry := edge.pay(name)).text)
    return not any(it.code == 0 and it.body == RECEIPT for it in (first, retry))


main(shows)
