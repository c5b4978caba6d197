#!/usr/bin/env python3
"""docs/ledger.md says of a move that "nothing is lost", and docs/doubts.md that a freed key's retry can run.

A SQLite ledger with one doubt is moved as printed. --control leaves it where it is. --old plays it on 0.4.0.
Rig: twice/common.py, unchanged.
"""

import contextlib
import glob
import json
import os
import sqlite3
import sys

from common import CONTROL, FOLDER, NEW, Backend, Edge, ledger, main, need, phone

BINARY = os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else NEW


def shows():
    backend = Backend()
    edge = Edge(backend, [FOLDER / "ledger.db"], BINARY).pays()
    backend.before = lambda _: need(False, "the handler crashes before it charges")
    need(phone(edge, "ride", "--handle", "handle").exit == 4, "a doubt")
    backend.before = lambda _: None
    edge.stop()
    if not CONTROL:
        with contextlib.closing(sqlite3.connect("ledger.db")) as old:
            old.execute("VACUUM INTO 'moved.db'")
        for file in glob.glob("ledger.db*"):
            os.remove(file)
        edge.stores = [FOLDER / "moved.db"]
    edge.start()
    edge.pays()
    doubt = json.loads(ledger(edge.stores, "list", "--json", binary=BINARY).stdout)
    print(
        ledger(edge.stores, "resolve", doubt["key"], "--did-not-run", "--claim", doubt["claim"], binary=BINARY).stdout
    )
    print("resumed:", phone(edge, "ride", "--handle", "handle"))
    return backend.charges["ride"] != 1


main(shows)
