#!/usr/bin/env python3
"""Right: `reconcile` settles by its key a doubt that began after a planned move, with no backup involved.

--control leaves out the move.
"""

import os
import shutil

from kits.tools import operate, put
from rig import CONTROL, Backend, Edge, key, ledger, main, need, reply, until


def shows() -> bool:
    edge = Edge(backend := Backend(lambda request: reply(201) if request.target == "/pay" else None))
    need(edge.pay().status == 201, "a payment")
    edge.stop()
    store = "ledger.db"
    if not CONTROL:
        shutil.copyfile(store, store := "moved.db")
        os.remove("ledger.db")
        ledger("identity", "--accept-loss", store=store)
    edge = Edge(backend, ledger=store)
    print(edge.pay(name := key(), path="/breaks").text)
    need(until(edge.doubts, 10), "a doubt")
    put("records.csv", f"key,ran,status,body\n{name},true,201,receipt\n")
    return operate("reconcile", "records.csv", "--host", "localhost", store=store).code != 0


main(shows)
