#!/usr/bin/env python3
"""`files` serves up to 256 MiB, which do not count against `memory_budget`. An edge with 1 GiB for 8 workers has a file
of 150 MB. One phone must be able to download it, and no other phone's connection may be closed for that.

--control downloads it over TCP.
"""

import time
from pathlib import Path

from kits.limits import Crowd, metrics, origin
from rig import CONTROL, Edge, main, need

SIZE = 150_000_000


def shows():
    Path("site").mkdir()
    Path("site/map.pack").write_bytes(bytes(SIZE))
    edge = Edge(origin(), '[[route]]\n[[route]]\npath = "/site"\nfiles = "site"', top='memory_budget = "128MiB"')
    idle = Crowd(edge, "/bytes/100", phones=200, count=1, ramp=1, linger=100).end()
    need(idle.count("200") == 200, "the idle phones were not served")
    time.sleep(11)
    download = Crowd(edge, "/site/map.pack", count=1, timeout=20, length=SIZE, tcp=CONTROL).end()
    evicted = metrics(edge)["evicted_connections_total"]
    print("the download:", download.counts, "connections closed for memory:", evicted)
    return download.count("200") == 0 or evicted > 0


main(shows)
