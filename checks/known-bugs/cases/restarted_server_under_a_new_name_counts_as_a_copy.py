#!/usr/bin/env python3
"""Right: "A restart or a failover needs no operator" (docs/concepts/guarantees.md).

A lone PostgreSQL server restarts cleanly, and the first edge to reach it has a new name for it. The server, its
address and its data are the same. Every edge then refuses third parties' keys. --control keeps the name.
"""

from kits.recorded import Server, with_names
from rig import CONTROL, Edge, ledger, main, need, port, till, until


def shows():
    with_names({"db1.test": "127.0.0.1", "ledger.test": "127.0.0.1"})
    server, number = Server("data"), port()
    ledger("init", store=(url := server.start(number).replace("127.0.0.1", "db1.test")))
    edge = Edge(backend := till(), ledger=url)
    need(edge.pay().status == 201, "a first payment")
    edge.stop(), server.stop(), server.start(number)
    print("at the first edge:", Edge(backend, ledger=url if CONTROL else url.replace("db1", "ledger")).pay().text)
    edge = Edge(backend, ledger=url)
    until(lambda: edge.pay().status == 201, 10, 0.5)
    print("at an edge with the old name:", (paid := edge.pay()).text)
    return paid.status != 201


main(shows)
