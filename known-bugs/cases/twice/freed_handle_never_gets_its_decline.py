#!/usr/bin/env python3
"""docs/payments.md: "A retry with the same key gets the stored response".

A SQLite ledger with a doubt is moved as printed, and the doubt is freed. Its handle runs, and the backend declines with 402.
The handle is resumed, as if that answer was lost. --control does not move. Rig: twice/common.py, unchanged.
"""

from common import *


def shows():
    backend = Backend()
    edge = Edge(backend, [FOLDER / "ledger.db"]).pays()
    resume = lambda *more: phone(edge, "ride", "--handle", "handle", *more)
    backend.before = lambda _: need(False, "the handler crashes before it charges")
    need(resume().exit == 4, "a doubt")
    backend.before = lambda _: None
    edge.stop()
    if not CONTROL:
        run("sqlite3", "ledger.db", "VACUUM INTO 'moved.db'")
        for file in glob.glob("ledger.db*"):
            os.remove(file)
        edge.stores = [FOLDER / "moved.db"]
    edge.start()
    edge.pays()
    [doubt] = doubts(edge.stores)
    ledger(edge.stores, "resolve", doubt["key"], "--did-not-run", "--claim", doubt["claim"])
    backend.before = lambda _: (402,)
    need(resume().status == 402, "a decline")
    print("status:", resume("--status"), "\nresumed:", again := resume())
    return again.status != 402


main(shows)
