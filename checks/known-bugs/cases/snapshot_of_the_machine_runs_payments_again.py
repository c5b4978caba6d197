#!/usr/bin/env python3
"""Right: a payment that a rollback has lost does not run again.

A machine with an edge, its SQLite ledger and its witnesses goes back to a snapshot from a moment before. A phone that
has seen a later commit returns first, and then a third party retries a key that has paid. --control keeps the witnesses.
"""

import os
import shutil
from pathlib import Path

from rig import CONTROL, Edge, key, main, need, request, till


def shows():
    os.environ["LARKWIRE_WITNESS"] = os.path.abspath("witness")

    def pay(handle):
        flags = ["--state", "phone.state", "--handle", handle, "-i", "-d", "12.50", "--timeout", 5]
        return request("https://api.test/pay", "--edge", edge.address, *flags)

    edge = Edge(backend := till())
    need(pay("first").status == 201, "a first payment")
    edge.stop()
    snapshot = {path: path.read_bytes() for path in Path().glob("ledger.db*")}
    shutil.copytree("witness", "witness.old")
    edge = Edge(backend)
    need(edge.pay(name := key()).status == pay("second").status == 201, "two more payments")
    edge.stop()
    for path in Path().glob("ledger.db*"):
        path.write_bytes(snapshot.get(path, b""))
    if not CONTROL:
        shutil.rmtree("witness")
        os.rename("witness.old", "witness")
    edge = Edge(backend)
    print("the phone's next payment:", pay("third").text, "\nthe retry:", edge.pay(name).text)
    print("charges:", charges := sum(it.headers["idempotency-key"] == name for it in backend.seen))
    return charges > 1


main(shows)
