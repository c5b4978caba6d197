#!/usr/bin/env python3
"""600 phones' downloads fill the edge's own link of 200 Mbit/s, whose queue takes 10,000 packets. The
edge has CPU and memory to spare. New phones must still connect, and payments be answered, within 5 s.

--control has the same link and load, with a queue that drops packets before the edge's socket fills.
"""

import time

from kits.limits import Crowd, metrics, origin
from rig import CONTROL, Edge, main, need, run


def shows():
    edge = Edge(origin())
    queue = "bfifo limit 4000000" if CONTROL else "pfifo limit 10000"
    for command in [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:3 htb rate 200mbit burst 128k",
        f"tc qdisc add dev lo parent 1:3 {queue}",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip sport {edge.port} 0xffff flowid 1:3",
    ]:
        run(*command.split())
    payers = Crowd(edge, "/pay", phones=10, method="POST", size=20, keyed=True, pause=0.2, timeout=5, seconds=20)
    time.sleep(1)
    Crowd(edge, "/bytes/5000000", phones=600, ramp=2, headers={"priority": "u=5"})
    time.sleep(8)
    newcomers = Crowd(edge, "/bytes/100", phones=20, ramp=5, count=1, timeout=5, headers={"priority": "u=1"})
    print("new phones:", newcomers.end().counts)
    print("payments:", payers.end().counts, "the slowest:", max(report["most"] or 0 for report in payers.reports))
    need(metrics(edge)["held_back_ratio"] == 0, "the edge is short of CPU")
    return newcomers.count("200") < 18 or payers.count("200") < sum(payers.counts.values())


main(shows)
