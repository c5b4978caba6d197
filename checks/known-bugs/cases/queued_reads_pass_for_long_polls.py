#!/usr/bin/env python3
"""Right: a backend whose reads queue for its database is sent at most 1,024 of them at once.

This one answers the edge's probes at once, and so is taken for one with long polls. --control sets `max_waiting`.
"""

import resource
import threading
import time

from kits.limits import Crowd
from rig import CONTROL, Backend, Edge, main, need, reply


def shows():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    database = threading.Event()
    backend = Backend(lambda _: reply() if database.wait(60) else None)
    edge = Edge(backend, "max_waiting = 1024\n[[route]]" if CONTROL else "[[route]]")
    for _ in range(30):
        Crowd(edge, "/rides/{n}", phones=2, each=50, timeout=40, headers={"priority": "u=1"})
        time.sleep(0.5)
    time.sleep(3)
    need(backend.seen, "no read reached the backend")
    print(f"{len(backend.seen)} reads wait at the backend")
    return len(backend.seen) > 1100


main(shows)
