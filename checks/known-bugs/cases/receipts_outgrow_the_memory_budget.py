#!/usr/bin/env python3
"""Memory stays within its budget. 100 phones make payments, 30 at a time, whose receipts have 60 kB.

--control makes the same requests with no key.
"""

import time

from kits.limits import Crowd, metrics, origin, resident_mib
from rig import CONTROL, Edge, main, need

BUDGET_MIB = 64


def shows():
    edge = Edge(origin(), top=f'memory_budget = "{BUDGET_MIB}MiB"')
    crowd = Crowd(edge, "/bytes/60000", phones=100, each=30, method="POST", size=20, keyed=not CONTROL, seconds=5)
    peak = 0
    for _ in range(60):
        time.sleep(0.1)
        peak = max(peak, resident_mib(edge.process))
    need(crowd.end().count("200") > 1000, f"too few were answered: {crowd.counts}")
    evicted = metrics(edge)["evicted_connections_total"]
    print(f"the budget is {BUDGET_MIB} MiB; the edge had {peak}, and closed {evicted:.0f} connections for memory")
    return peak > 2 * BUDGET_MIB


main(shows)
