#!/usr/bin/env python3
"""An edge that is not overloaded has no ration. A phone is idle through an overload of 3 s. 20 s later it asks the idle
edge for 20 tiles, which the origin makes in 3 s, with a limit of 5 s. All must come, as they do before the overload.

--control has no overload.
"""

import time

from kits.limits import Crowd, Phone, metrics, origin, stutter
from rig import CONTROL, Edge, in_background, main, need, wait_until


def shows():
    edge = Edge(origin())
    phone = Phone(edge.address)

    def pan():
        tiles = [phone.send(f"{edge.url}/sleep/3000/{n}", headers={"priority": "u=5"}, timeout=5) for n in range(20)]
        ends = phone.results(tiles)
        print(sorted({(end.get("status") or end["error"], round(end["took"])) for end in ends}, key=str))
        return sum(end.get("status") == 200 for end in ends)

    need(pan() == 20, "the first pan failed")
    if not CONTROL:
        flood = Crowd(edge, "/bytes/100", phones=40, each=100, seconds=3, headers={"priority": "u=1"})
        in_background(stutter, edge.process, 3)
        wait_until(lambda: metrics(edge)["held_back_ratio"] == 1, "the edge named no ration", 5)
        flood.end()
    time.sleep(20)
    need(metrics(edge)["held_back_ratio"] == metrics(edge)["bulk_held_back_ratio"] == 0, "the edge is not calm")
    served = pan()
    print(served, "of 20 tiles came")
    return served < 20


main(shows)
