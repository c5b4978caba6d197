#!/usr/bin/env python3
"""Bulk requests share the time that is left. Eight clients on fast links upload with `priority: u=7`, which takes all of
a worker's processor. Three other phones ask for 20 small tiles with `u=5` each second. Those must come within 5 s.

--control makes the eight download, which takes all of the processor too.
"""

import os
import sys
import time

from kits.limits import Crowd, origin
from rig import CONTROL, Edge, main, need, start


def shows():
    cores = sorted(os.sched_getaffinity(0))
    need(len(cores) >= 4, "it takes four processors")
    os.sched_setaffinity(0, cores[:1])
    edge = Edge("http://127.0.0.1:24999")
    # A neighbour halves the edge's speed, so that the clients are surely faster.
    start(sys.executable, "-c", "while True: pass")
    os.sched_setaffinity(0, cores[1:])
    origin(24999)
    tiles = Crowd(
        edge, "/bytes/8000/{n}", phones=3, each=20, pause=1, seconds=14, timeout=5, headers={"priority": "u=5"}
    )
    time.sleep(3)
    need(tiles.count("200"), "no tile came")
    kind = {} if CONTROL else {"method": "POST", "size": 1000 << 20, "streaming": True}
    Crowd(edge, "/bytes/1000000000" if CONTROL else "/up", phones=8, threads=3, headers={"priority": "u=7"}, **kind)
    print("tiles:", tiles.end().counts, "the slowest:", max(report["most"] or 0 for report in tiles.reports))
    return tiles.count("200") < sum(tiles.counts.values())


main(shows)
