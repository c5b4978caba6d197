#!/usr/bin/env python3
"""Over TCP a write that a new address has cut off fails after the 10 s that it waits for its old edge, and about 2 s more.

UDP is blocked. While a write is open, its connection goes dead and the app calls `network_changed()`. The edge stays in reach.
In the control the app does not call it. The case allows 30 s.
"""

import asyncio
import threading
import time

from rig import CONTROL, Backend, Edge, TcpRelay, binding, client, main, need, reply


async def app(relay, backend):
    larkwire, phone = binding(), client(edges=[relay.address])
    need((await phone.send(larkwire.Request(url=relay.url))).head.http_version == 2, "it must use HTTP/2")
    write = asyncio.create_task(phone.send(larkwire.Request(url=relay.url + "/rating", method="POST")))
    await asyncio.sleep(0.5)
    need(backend.seen[-1].method == "POST", "the write must arrive")
    # The old connection keeps the gates that are shut, and new ones get open gates.
    relay.up.clear(), relay.down.clear()
    relay.up = relay.down = threading.Event()
    relay.up.set()
    if not CONTROL:
        phone.network_changed()
    began = time.monotonic()
    await asyncio.wait([write], timeout=8)
    is_offline = phone.is_offline()
    outcome = await asyncio.gather(write, return_exceptions=True)
    print(f"offline after 8 s: {is_offline}; after {time.monotonic() - began:.0f} s: {outcome}")
    return time.monotonic() - began > 30


def shows():
    backend = Backend(lambda request: time.sleep(3 * (request.method == "POST")) or reply())
    return asyncio.run(app(TcpRelay(Edge(backend).address), backend))


main(shows)
