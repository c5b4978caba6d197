#!/usr/bin/env python3
"""An app leaves 1,200 large responses unread, whose paths are not alike. A small read with no priority then waits past its deadline.

--control marks that read as urgent.
"""

import asyncio

from common import *


async def scene():
    lark, asked, large = bindings(), [], reply(200, bytes(300_000))

    def answer(request):
        asked.append(request.target)
        return reply() if request.target == "/rides/7" else large

    edge = Edge(Backend(answer))
    client = lark.Client(lark.Config(edges=[f"127.0.0.1:{edge.port}"], root_pem=CA.read_text(), tcp_fallback=False))
    await client.send(lark.Request(url=edge.url + "/rides/7"))
    names = [str(number).translate(str.maketrans("0123456789", "abcdefghij")) for number in range(1200)]
    unread = [client.start(lark.Request(url=f"{edge.url}/maps/{name}")) for name in names]
    await asyncio.sleep(8)
    print(len(asked) - 1, "of", len(unread), "have reached the backend")
    try:
        await client.send(lark.Request(url=edge.url + "/rides/7", urgency=1 if CONTROL else None, timeout_ms=8000))
    except lark.RequestError as failure:
        print(repr(failure))
        return True
    return False


def shows():
    return asyncio.run(scene())


main(shows)
