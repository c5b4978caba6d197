#!/usr/bin/env python3
"""Right: in a take-over, "if either edge dies meanwhile, the other goes on" (docs/operations.md), and an edge whose
ledger is down serves all other traffic.

The ledger's server crashes just before a take-over, and the old edge is killed while the new one waits for the ledger.
--control kills the old edge before the new one starts.
"""

import socket
import subprocess
import time

from rig import CONTROL, NEW, Backend, Edge, Postgres, flags, key, ledger, main, need, start


def shows():
    server = Postgres()
    stores = [server.database("pay")]
    ledger(stores, "init")
    edge = Edge(Backend(), stores)
    need(edge.pay(key()).status == 201, "a plain payment failed")
    server.ctl("stop", "-m", "immediate")
    if CONTROL:
        edge.kill()
    heir = start(NEW, "edge", "--config", edge.config, *flags(stores), "--take-over", stderr=subprocess.PIPE, text=True)
    time.sleep(7)
    edge.kill()
    time.sleep(20)
    with socket.socket() as probe:
        is_served = probe.connect_ex(("127.0.0.1", edge.port)) == 0
    print("the address is served:", is_served)
    if heir.poll() is not None:
        print("the new edge has exited:", heir.stderr.read().splitlines()[-1])
    return not is_served


main(shows)
