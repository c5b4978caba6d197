#!/usr/bin/env python3
"""No one kind of traffic can fill a pool, and reads with no place leave half of the edge's open files to others. An edge
has a limit of 1,024, and phones ask for 1,200 event streams. Reads and payments must still be served.

--control asks for 800.
"""

import resource
import time

from kits.limits import Crowd, descriptors, origin
from rig import CONTROL, Edge, main


def shows():
    edge = Edge(origin())
    resource.prlimit(edge.process.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    events = {"accept": "text/event-stream"}
    each = 8 if CONTROL else 12
    streams = Crowd(edge, "/events/5000", phones=100, each=each, ramp=3, pause=1, follow=True, headers=events)
    time.sleep(7)
    read = Crowd(edge, "/bytes/100", count=1, timeout=8, headers={"priority": "u=1"})
    payment = Crowd(edge, "/pay", count=1, timeout=8, method="POST", size=20, keyed=True)
    print("the read:", read.end().counts, "\nthe payment:", payment.end().counts)
    print("open streams:", streams.count("head 200"), "open files:", descriptors(edge.process))
    return not (read.count("200") and payment.count("200"))


main(shows)
