#!/usr/bin/env python3
"""A response of 100 kB reaches its client while the ledger stalls. The edge is killed, and the payment is in doubt.

--control has a response that can be stored, which is held back.
"""

import sqlite3

from rig import CONTROL, Backend, Edge, key, main, reply


def shows():
    def answer(_):
        stall.execute("BEGIN IMMEDIATE")
        return reply(201, bytes(100 if CONTROL else 100_000))

    edge = Edge(backend := Backend(answer))
    stall = sqlite3.connect(edge.ledger, check_same_thread=False, timeout=30)
    first = edge.pay(name := key())
    edge.kill()
    stall.close()
    retry = Edge(backend).pay(name)
    print(f"first: exit {first.code}, status {first.status}; retry: {retry.text}")
    return (first.code, first.status) == (0, 201) and retry.verdict == "unknown"


main(shows)
