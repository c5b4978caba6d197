#!/usr/bin/env python3
"""Bulk requests may use three quarters of a backend's places. Tiles with `u=3` or no priority, which the manual calls
bulk, take them all, and a payment is refused although the backend would answer it at once.

The control marks the same tiles `u=4`.
"""

import time

import rig
from kits.fleet import Payers, Till, start_edges, summary


def shows():
    till = Till()
    edges = start_edges(1, till.url, "ledger.db", pool="max_waiting = 200")
    phones = Payers(edges)
    rig.need(phones.call(phones.pay(edges[0])).result().status == 201, "a first payment")
    phones.call(phones.tiles(260)).result()
    till.set(tile_ms=3000)
    refused = 0
    for mark in ["priority: u=4"] if rig.CONTROL else ["priority: u=3", "larkwire-guess: bulk"]:
        tiles = phones.call(phones.tiles(250, f"{mark}\r\n"))
        time.sleep(1)
        payments = phones.call(phones.many(5, 5)).result()
        print(f"{mark}: tiles {summary(tiles.result())}; payments {summary(payments)}")
        refused += sum(it.status != 201 for it in payments)
    return refused


rig.main(shows)
