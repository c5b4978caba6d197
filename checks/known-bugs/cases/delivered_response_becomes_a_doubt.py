#!/usr/bin/env python3
"""A response reaches its client while the ledger stalls. The edge is killed, and the payment is in doubt.

--control has no stall.
"""

import sqlite3

from rig import CONTROL, Backend, Edge, key, main, reply


def shows():
    def answer(_):
        if not CONTROL:
            stall.execute("BEGIN IMMEDIATE")
        return reply(201)

    edge = Edge(backend := Backend(answer))
    stall = sqlite3.connect(edge.ledger, check_same_thread=False, timeout=30)
    first = edge.pay(name := key())
    edge.kill()
    stall.close()
    retry = Edge(backend).pay(name)
    print(f"first: exit {first.code}, status {first.status}; retry: {retry.text}")
    return (first.code, first.status) == (0, 201) and retry.verdict == "unknown"


main(shows)
