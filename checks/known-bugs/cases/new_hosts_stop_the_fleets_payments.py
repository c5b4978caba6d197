#!/usr/bin/env python3
"""The first keyed request for a host locks the ledger's one row until its commit has reached the standby. So on a route
with no `host`, 100 requests a second for new hosts make 100 edges wait in one line, and others' payments get 503.

A commit takes 25 ms here. The control sends those requests to a host that the ledger knows.
"""

import time

import rig
from kits.fleet import Link, Payers, Server, Till, log_lines, start_edges, summary


def shows():
    server, till = Server(), Till()
    rig.ledger("init", store=server.url())
    link = Link(server.port)
    Server(primary=server, by="127.0.0.2")
    edges = start_edges(100, till.url, server.url(), pause=0.03)
    payers = Payers(edges)
    payers.call(payers.many(300, 300)).result()
    link.set(ms=25)
    time.sleep(1)
    calm = payers.call(payers.steadily(50, 4)).result()
    rig.need(all(it.status == 201 for it in calm), "payments run")
    payers.call(payers.steadily(100, 15, host="localhost" if rig.CONTROL else None))
    others = payers.call(payers.steadily(50, 15)).result()
    print(
        f"calm: {summary(calm)}\nbeside those requests: {summary(others)}", *log_lines(edges).most_common(1), sep="\n"
    )
    return sum(it.status != 201 or it.wait > 1 for it in others) > len(others) / 10


rig.main(shows)
