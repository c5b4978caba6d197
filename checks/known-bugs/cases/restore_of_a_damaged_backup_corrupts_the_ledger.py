#!/usr/bin/env python3
"""Right: the printed SQLite restore fails, and changes nothing, if its backup is not whole.

The copy of the backup lacks its last 2,048 bytes. With --control it is whole.
"""

import os

from kits.tools import BACK_UP, RESTORE
from rig import CONTROL, Edge, command, main, need, run, till


def shows() -> bool:
    edge = Edge(till())
    need(all(edge.pay().status == 201 for _ in range(60)), "the payments")
    run("bash", "-c", BACK_UP)
    edge.stop()
    os.truncate("backup.db", os.path.getsize("backup.db") - (0 if CONTROL else 2048))
    print("the restore:", command("bash", "-c", RESTORE).text)
    print("the ledger:", state := command("sqlite3", "ledger.db", "PRAGMA quick_check(1)").body)
    return state != b"ok\n"


main(shows)
