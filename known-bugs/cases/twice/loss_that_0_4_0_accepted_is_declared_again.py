#!/usr/bin/env python3
"""docs/ledger.md: a command that accepts a shard's loss ends the witnesses from before it.

An edge notices a restore, 0.4.0's program accepts the loss, and a machine returns.
--control uses this release's program. Rig: twice/common.py, unchanged.
"""

import sqlite3

from common import *


def shows():
    backend, stores = Backend(), [FOLDER / "ledger.db"]
    connect = lambda file: contextlib.closing(sqlite3.connect(file, timeout=60))
    edge, late = Edge(backend, stores).pays(), Edge(backend, stores).pays()
    with connect("ledger.db") as live:
        live.execute("VACUUM INTO 'backup.db'")
    edge.pays().stop()
    late.pays().stop()
    with connect("backup.db") as backup, connect("ledger.db") as live:
        backup.backup(live)
    edge.start()
    wait_until(lambda: edge.pay(key()).status == 412, "the loss is noticed")
    ledger(stores, "identity", "--accept-loss", binary=NEW if CONTROL else os.environ["LARKWIRE_0_4_0"])
    edge.pays()
    late.start()
    time.sleep(3)
    print(answer := edge.pay(key()))
    return answer.status != 201


main(shows)
