#!/usr/bin/env python3
"""No one kind of traffic can fill a pool. Phones open more event streams to an HTTP/1.1 backend than the machine has
local ports. Streams may be refused then, but the healthy backend must go on getting reads and payments.

The case's own network has 2,000 ports where Linux has 28,232, and so needs 2,200 streams. --control opens 1,500.
"""

import time
from pathlib import Path

from kits.limits import Crowd, metrics, origin
from rig import CONTROL, Edge, main


def shows():
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("40000 41999")
    edge = Edge(origin())
    events = {"accept": "text/event-stream"}
    streams = Crowd(
        edge, "/events/5000", phones=100, each=15 if CONTROL else 22, ramp=4, pause=1, follow=True, headers=events
    )
    time.sleep(8)
    reads = Crowd(edge, "/bytes/100", phones=5, count=2, timeout=6, headers={"priority": "u=1"})
    payments = Crowd(edge, "/pay", phones=5, count=2, timeout=6, method="POST", size=20, keyed=True)
    print(
        "reads:", reads.end().counts, "\npayments:", payments.end().counts, "\nopen streams:", streams.count("head 200")
    )
    print({name: value for name, value in metrics(edge).items() if name.startswith("backend_up")})
    print(edge.log.read_text()[-500:])
    return reads.count("200") + payments.count("200") < 20


main(shows)
