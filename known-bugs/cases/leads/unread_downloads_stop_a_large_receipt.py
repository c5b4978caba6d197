#!/usr/bin/env python3
"""An app leaves 90 bulk responses of 4 MB unread. A payment with a receipt of 15 kB, and an urgent read of 100 kB, then get no answer.

--control asks for 3 kB.
"""

import asyncio

from common import *


async def scene():
    lark, edge = bindings(), Edge(Backend(lambda request: reply(200, bytes(int(request.target.split("/")[1])))))
    client = lark.Client(lark.Config(edges=[f"localhost:{edge.port}"], root_pem=CA.read_text()))
    unread = [client.start(lark.Request(url=f"{edge.url}/4000000/{n}", urgency=5)) for n in range(90)]
    heads = [asyncio.ensure_future(call.head()) for call in unread]
    await asyncio.sleep(6)
    print(sum(head.done() for head in heads), "downloads have begun")
    failures = 0
    for size, more in (15_000, {"method": "POST", "body": b"10 EUR", "add_key": True}), (100_000, {"urgency": 0}):
        request = lark.Request(url=f"{edge.url}/{3000 if CONTROL else size}", timeout_ms=5000, **more)
        try:
            print(len((await client.send(request)).body), "bytes came")
        except lark.RequestError as error:
            print("failed:", error)
            failures += 1
    return failures > 0


def shows():
    return asyncio.run(scene())


main(shows)
