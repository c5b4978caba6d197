#!/usr/bin/env python3
"""One shard of a SQLite ledger is copied to another disk, and one edge still has the old path. Third-party retries are charged twice, which
`LarkwireLedgersDiffer` is there to report. But the two edges keep rewriting the map, and often report one identity, which restarts
the alert's two minutes.

--control copies both shards.
"""

from kit import *


def case():
    shop, shards = Backend(), [DIR / "0.db", DIR / "1.db"]
    first = Edge(shop, shards)
    need(first.pay(key()).status == 201, "a payment failed")
    first.stop()
    (DIR / "disk2").mkdir()
    moved = [shutil.copy(it, DIR / "disk2") if CONTROL or at else it for at, it in enumerate(shards)]
    new = Edge(shop, moved)
    time.sleep(6)
    old, same = Edge(shop, shards, wait=False), ""

    def identity(edge):
        connection = http.client.HTTPConnection("127.0.0.1", edge.admin, timeout=10)
        connection.request("GET", "/metrics")
        return [it for it in connection.getresponse().read().splitlines() if it.startswith(b"larkwire_ledger_info")]

    for _ in range(40):
        time.sleep(1)
        k = key()
        new.pay(k), old.pay(k)
        same += "=" if identity(new) == identity(old) != [] else "."
    say("each second, = where both report one identity:", same)
    say("keys charged twice:", sum(count > 1 for count in shop.runs.values()))
    return "=" in same[5:]


main(case)
