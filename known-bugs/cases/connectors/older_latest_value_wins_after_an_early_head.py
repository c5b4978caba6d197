#!/usr/bin/env python3
"""Requests of one `latest` name go one at a time, so of two that both succeed, the newer one is what the backend keeps.

The backend writes its head, saves, and then ends its body, as a streamed or flushed handler does. Its first save takes 1 s.
There is no fault. In the control it writes its head after the save.
"""

import asyncio
import time

from rig import CONTROL, Backend, Edge, binding, chunk, chunked, main, need

saved = []


def answer(request):
    if not CONTROL:
        request.peer.sendall(chunked())
    time.sleep(1 if request.body == b"old" else 0)
    saved.append(request.body)
    return (chunked() if CONTROL else b"") + chunk(b"saved") + chunk(b"")


async def app(edge, backend):
    client = edge.client()

    def put(value):
        return client.send(binding().Request(url=edge.url + "/destination", method="PUT", body=value, latest="it"))

    older = asyncio.create_task(put(b"old"))
    while not backend.seen and not older.done():
        await asyncio.sleep(0.02)
    return [(it.head.status, it.body) for it in await asyncio.gather(older, put(b"new"))]


def shows():
    backend = Backend(answer)
    answers = asyncio.run(app(Edge(backend), backend))
    print("the app got", answers, "and the backend saved", saved)
    need(answers == [(200, b"saved")] * 2, "both requests must succeed")
    return saved[-1] != b"new"


main(shows)
