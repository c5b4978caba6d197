#!/usr/bin/env python3
"""UDP is blocked. The phone changes its network during a POST with no key, its connection breaks, and the POST ends as unknown.

--control lets UDP through.
"""

import asyncio
import threading
import time

from rig import CA, CONTROL, Backend, Edge, binding, main, need, reply
from rig.relays import TcpRelay, UdpRelay


async def scene():
    lark, is_asked = binding(), threading.Event()
    edge = Edge(Backend(lambda it: it.method == "POST" and (is_asked.set() or time.sleep(2)) or reply()))
    number = UdpRelay(edge, lambda *_: not CONTROL).port
    relay = TcpRelay(edge, number)
    client = lark.Client(lark.Config(edges=[f"127.0.0.1:{number}"], root_pem=CA.read_text(), tcp_fallback=not CONTROL))
    call = client.start(lark.Request(url=edge.url + "/rides", method="POST", body=b"to=airport", timeout_ms=15_000))
    need(await asyncio.to_thread(is_asked.wait, 30), "no request came")
    relay.delay = 100  # Nothing reaches the old address.
    client.network_changed()
    try:
        return (await call.head()).status != 200
    except lark.RequestError.OutcomeUnknown as unknown:
        print(repr(unknown))
        return True


def shows():
    return asyncio.run(scene())


main(shows)
