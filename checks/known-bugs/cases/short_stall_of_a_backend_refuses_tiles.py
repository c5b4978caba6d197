#!/usr/bin/env python3
"""At a full pool a bulk read waits for up to 5 s. Tiles with `u=3` or no priority, which the manual calls bulk, are
refused as `route_busy` after 250 ms, so a stall of one second at the backend fails them.

The control marks the same tiles `u=4`.
"""

import signal
import time

import rig
from kits.fleet import Payers, Till, start_edges, summary


def shows():
    till = Till()
    phones = Payers(start_edges(1, till.url, "ledger.db", '[[route]]\n[[route]]\npath = "/tiles"\ncache = true'))
    refused = 0
    for mark in ["priority: u=4"] if rig.CONTROL else ["priority: u=3", "larkwire-guess: bulk"]:
        phones.call(phones.tiles(700, f"{mark}\r\n")).result()
        time.sleep(2)
        till.process.send_signal(signal.SIGSTOP)
        tiles = phones.call(phones.tiles(700, f"{mark}\r\n"))
        time.sleep(1)
        till.process.send_signal(signal.SIGCONT)
        failed = [it for it in tiles.result() if it.status != 200]
        print(f"{mark}: {len(failed)} of 700 tiles failed", summary(failed))
        refused += len(failed)
    return refused


rig.main(shows)
