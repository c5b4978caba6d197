#!/usr/bin/env python3
"""A client that names no edge sends an unmarked POST to one of 13 routes that require a key. The answer is lost. It has no handle.

--control has one such route, which the edge can announce.
"""

import asyncio

from common import *


async def scene():
    lark, is_deaf = bindings(), False
    routes = "".join(f'[[route]]\npath = "/pay{n or ""}"\nrequire_key = true\n' for n in range(1 if CONTROL else 13))
    edge = Edge(till()[0], routes + '[[route]]\npath = "/"')
    relay = UdpRelay(edge, lambda data, client, is_up: is_deaf and not is_up)
    url = f"https://127.0.0.1:{relay.port}"
    client = lark.Client(lark.Config(root_pem=CA.read_text(), tcp_fallback=False))
    await client.send(lark.Request(url=url + "/map"))
    is_deaf = True
    try:
        await client.send(lark.Request(url=url + "/pay", method="POST", body=b"cents=1250", timeout_ms=3000))
    except lark.RequestError.OutcomeUnknown as unknown:
        print("unknown, with the handle", unknown.handle)
        return unknown.handle is None
    except lark.RequestError.NotProcessed:
        return False
    need(False, "it was answered")


def shows():
    return asyncio.run(scene())


main(shows)
