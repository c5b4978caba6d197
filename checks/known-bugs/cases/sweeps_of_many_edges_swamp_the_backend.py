#!/usr/bin/env python3
"""An outage of the backend's database leaves 8,000 doubts. With one edge each is asked about once, and they are gone in
20 s. With 40 edges, each edge that wins a turn begins on the same claims, so the backend's time goes on repeats.

The control has one edge. The short `running_wait` only saves time in making the doubts.
"""

import time

import rig
from kits.fleet import Payers, Server, Till, start_edges, summary

DOUBTS, POOL, MS = 8000, 10, 20


def shows():
    server, till = Server(), Till()
    rig.ledger("init", store=server.url())
    route = '[[route]]\nsettle_path = "/settle"\nrunning_wait = "1ms"'
    payers = Payers(start_edges(1 if rig.CONTROL else 40, till.url, server.url(), route))
    time.sleep(2)
    till.set(is_down=True)
    payers.call(payers.many(DOUBTS, 200)).result()
    rig.need(server.claims() > 0.9 * DOUBTS, "the outage left its doubts")
    till.set(is_down=False, pool=POOL, ms=MS)
    began, first = time.monotonic(), len(payers.paid)
    payers.call(payers.steadily(10, 50))
    left = "SELECT count(*) FROM larkwire.unsettled WHERE abandoned"
    rig.until(lambda: server.sql(left) == "0", 50, 1)
    counts = till.set()
    print(
        f"after {time.monotonic() - began:.0f} s, {server.sql(left)} doubts are left. The backend could have answered for all"
    )
    print(
        f"in {DOUBTS * MS / POOL / 1000:.0f} s. It has had {counts['questions']} questions about {counts['claims_asked']} claims,"
    )
    print(
        f"up to {counts['most_asked']} for one, and {counts['waiting']} wait. New payments:",
        summary(payers.paid[first:][-50:]),
    )
    return counts["questions"] > 1.5 * counts["claims_asked"]


rig.main(shows)
