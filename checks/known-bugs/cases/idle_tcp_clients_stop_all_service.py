#!/usr/bin/env python3
"""An edge has a limit of 1,024 open files. 1,100 clients each make one request over TCP, and then keep their connection
and do nothing. The edge has no work, so it must serve a phone's read and payment over HTTP/3, and answer /health.

--control has 800 such clients.
"""

import resource
import time

from kits.limits import Crowd, descriptors, metrics, origin
from rig import CONTROL, Edge, main, need


def shows():
    edge = Edge(origin())
    resource.prlimit(edge.process.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    clients = 800 if CONTROL else 1100
    idle = Crowd(edge, "/bytes/10", phones=clients, count=1, ramp=3, tcp=True, timeout=5, linger=100).end()
    need(idle.count("200") >= 790, f"the clients were not served: {idle.counts}")
    time.sleep(12)
    read = Crowd(edge, "/bytes/100", count=1, timeout=8, headers={"priority": "u=1"})
    payment = Crowd(edge, "/pay", count=1, timeout=8, method="POST", size=20, keyed=True)
    print("the read:", read.end().counts, "\nthe payment:", payment.end().counts)
    try:
        has_admin = bool(metrics(edge))
    except OSError:
        has_admin = False
    print("open files:", descriptors(edge.process), "the admin address answers:", has_admin)
    return not (read.count("200") and payment.count("200") and has_admin)


main(shows)
