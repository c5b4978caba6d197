#!/usr/bin/env python3
"""Right: as in 0.6.0, a stream that has written all of its `content-length` gets its answer while its side is still open.

The app opens a call, writes its 20,000 bytes, and waits for the answer before it finishes. --control finishes first.
"""

import asyncio

from rig import CA, CONTROL, Backend, Edge, binding, main


async def call(lark, edge):
    client = lark.Client(lark.Config(edges=[edge.address], root_pem=CA.read_text()))
    headers = [lark.Header(name="content-length", value="20000")]
    opened = client.open(lark.Request(url="https://api.test/notes", method="POST", headers=headers))
    await opened.write(bytes(20_000))
    if CONTROL:
        opened.finish()
    try:
        return (await asyncio.wait_for(opened.response(), 10)).head.status
    except TimeoutError:
        return None


def shows():
    status = asyncio.run(call(binding(), Edge(backend := Backend())))
    print(f"the app got {status}, and the backend has {len(backend.seen)} requests")
    return status != 200


main(shows)
