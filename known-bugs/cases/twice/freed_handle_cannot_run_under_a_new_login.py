#!/usr/bin/env python3
"""docs/doubts.md, of a restore or move: "Once freed, its handle can run".

On a per-user host, a guest's payment fails into doubt. The SQLite ledger is moved as printed, and the doubt is then freed.
The guest has signed in, and resumes the handle. --control does not move. Rig: twice/common.py, unchanged.
"""

from common import *


def shows() -> bool:
    guest, member = tokens("guest", "member")
    backend = Backend()
    edge = Edge(backend, [FOLDER / "ledger.db"], routes=WITH_USER)
    ledger(edge.stores, "scope", "--per-user", "localhost=sub")
    wait_until(lambda: edge.pay(key(), token=guest).status == 201, "the edge pays")
    backend.before = lambda _: need(False, "the handler crashes before it charges")
    need(phone(edge, "ride", "--handle", "handle", token=guest).exit == 4, "a doubt")
    backend.before = lambda _: None
    edge.stop()
    if not CONTROL:
        run("sqlite3", "ledger.db", "VACUUM INTO 'moved.db'")
        for file in glob.glob("ledger.db*"):
            os.remove(file)
        edge.stores = [FOLDER / "moved.db"]
    edge.start()
    [doubt] = doubts(edge.stores)
    ledger(edge.stores, "resolve", doubt["key"], "--did-not-run", "--claim", doubt["claim"])
    print(answer := phone(edge, "ride", "--handle", "handle", token=member))
    return answer.status != 201


main(shows)
