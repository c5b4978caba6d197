#!/usr/bin/env python3
"""The manual's plan gives a worker 384 MiB for 1,400 phones. 300 phones on the link `rural` load screens of 40 tiles of
50 kB, with no cache. The origin can keep what they have yet to take, so other phones must still be able to connect.

--control has 60 such phones.
"""

import time

from kits.limits import Crowd, link, metrics, origin
from rig import CONTROL, Edge, main


def shows():
    edge = Edge(origin(), top='memory_budget = "384MiB"')
    slow, phones = link(edge, "--link rural"), 60 if CONTROL else 300
    Crowd(edge, "/bytes/50000/{n}", slow, phones=phones, each=40, ramp=3, headers={"priority": "u=5"})
    time.sleep(8)
    newcomers = Crowd(
        edge, "/bytes/100", phones=20, ramp=3, count=1, timeout=5, fallback=True, headers={"priority": "u=1"}
    )
    figures = metrics(edge)
    print(f"{figures['connections']:.0f} connections, and {figures['memory_lent_bytes'] / 2**20:.0f} MiB lent to them")
    print("new phones:", newcomers.end().counts, "refused connections:", metrics(edge)["refused_connections_total"])
    return newcomers.count("200") < 18


main(shows)
