#!/usr/bin/env python3
"""Right: `--accept-loss` "refuses while a host has had no import", also a host whose first payment came after the backup.

It gets no payment during the recovery. --control gives that host a payment before the backup.
"""

from kits.tools import BACK_UP, RESTORE, operate, put
from rig import CONTROL, Edge, key, ledger, main, need, run, till


def shows() -> bool:
    edge = Edge(backend := till())
    need(edge.pay(earlier := key()).status == 201, "an earlier payment")
    need(edge.pay(host="api.test" if CONTROL else "localhost").status == 201, "another")
    run("bash", "-c", BACK_UP)
    need(edge.pay(name := key(), host="api.test").status == 201, "the payment")
    edge.stop()
    run("bash", "-c", RESTORE)
    ledger("identity", "--change")
    edge = Edge(backend)
    put("paid.csv", f"{earlier}\n")
    ledger("import", "paid.csv", "--host", "localhost")
    operate("identity", "--accept-loss")
    print("retry:", edge.pay(name, host="api.test").text)
    return len(backend.seen) > 3


main(shows)
