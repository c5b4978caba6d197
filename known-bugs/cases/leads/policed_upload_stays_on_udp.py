#!/usr/bin/env python3
"""UDP is policed to 200 kbit/s, and TCP is not. Uploads of 200 kB, one after another, still crawl after 30 s.

--control blocks UDP, and they go over TCP.
"""

import asyncio

from common import *


async def scene():
    lark, edge = bindings(), Edge(till()[0])
    number = port() if CONTROL else link(edge, "--link", "clean", "--policer", "200:200:10000")
    TcpRelay(edge, number)
    client = lark.Client(lark.Config(edges=[f"127.0.0.1:{number}"], root_pem=CA.read_text()))
    first = time.monotonic()
    while (began := time.monotonic()) < first + 30:
        await client.send(lark.Request(url=edge.url + "/photo", method="POST", body=bytes(200_000)))
        print(f"{(took := time.monotonic() - began):.1f} s")
        if took < 4:
            return False
    return True


def shows():
    return asyncio.run(scene())


main(shows)
