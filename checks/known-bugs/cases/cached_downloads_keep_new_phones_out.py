#!/usr/bin/env python3
"""The cache does not count against `memory_budget`. 22 phones download one cached file of 15 MB at 4 Mbit/s, from a
worker with the part that the manual's plan gives it (3 GiB for 8). Other phones must still be able to connect.

--control turns the cache off, so that the same downloads come from the origin.
"""

import time

from kits.limits import Crowd, link, metrics, origin, resident_mib
from rig import CONTROL, Edge, main, need, wait_until

FILE = "/public/bytes/15000000"


def shows():
    edge = Edge(origin(), f"[[route]]\ncache = {str(not CONTROL).lower()}", top='memory_budget = "384MiB"')
    need(Crowd(edge, FILE, count=1).end().count("200"), "the file was not served")
    downloads = Crowd(edge, FILE, link(edge, "--link clean --down-kbit 4000"), phones=22, count=1, ramp=1, follow=True)
    wait_until(lambda: downloads.count("head 200") >= 19, "the downloads did not begin")
    time.sleep(0.5)
    newcomers = Crowd(edge, "/bytes/100", phones=5, count=1, timeout=5, fallback=True, headers={"priority": "u=1"})
    figures = metrics(edge)
    print(f"the edge has {resident_mib(edge.process)} MiB, and counts {figures['memory_lent_bytes'] / 2**20:.0f}")
    print("new phones:", newcomers.end().counts, "refused connections:", metrics(edge)["refused_connections_total"])
    return newcomers.count("200") < 5


main(shows)
