#!/usr/bin/env python3
"""An edge dies with payments open on two routes. One route's backend has a locked database, and passes its health check.
The other's is well, but its five doubts are not asked about for minutes, at any of three edges.

The control has 20 payments on the hung route, in place of 200.
"""

import time

import rig
from kits.fleet import Payers, Server, Till, start_edges


def shows():
    server, well, hung = Server(), Till(), Till()
    rig.ledger("init", store=server.url())
    routes = (
        f'[pool.tips]\nbackends = ["{hung.url}"]\nhealth_path = "/health"\n'
        '[[route]]\npath = "/pay"\npool = "main"\nsettle_path = "/settle"\n'
        '[[route]]\npath = "/tip"\npool = "tips"\nsettle_path = "/settle"\n'
    )
    dying, *_ = start_edges(4, well.url, server.url(), routes)
    time.sleep(1)
    payers = Payers([dying])
    well.set(ms=3000)
    hung.set(ms=1_000_000, pool=10_000)
    tips = 20 if rig.CONTROL else 200
    for path, count, till in ("/pay", 5, well), ("/tip", tips, hung):
        for _ in range(count):
            payers.call(payers.pay(dying, path=path))
        rig.wait_until(lambda: till.set()["waiting"] == count, "the payments reach their backend", 2)  # noqa: B023
    dying.process.kill()
    killed = time.monotonic()
    well.set(ms=1)
    rig.need(server.claims() == tips + 5, "all payments are open")
    rig.until(lambda: server.claims() == tips, 50, 0.5)
    print(
        f"{time.monotonic() - killed:.0f} s after the kill, the healthy route has {server.claims() - tips} of 5 doubts left"
    )
    print(f"its backend has had {well.set()['questions']} questions")
    return server.claims() > tips


rig.main(shows)
