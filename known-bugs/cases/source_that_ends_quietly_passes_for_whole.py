#!/usr/bin/env python3
"""An upload whose source has failed must not reach the backend as a whole one, with a 200.

One source is a generator that logs its failure and returns. The other is Python's own `urlopen` response, which knows
its length, and whose `read(size)` gives b"" when its connection is cut. In the control both sources are whole.
"""

import asyncio
import urllib.request

from rig import CA, CONTROL, Backend, Edge, binding, main, need, reply

PHOTO = bytes(range(256)) * 4096


def generator():
    try:
        yield PHOTO[:300_000]
        if not CONTROL:
            raise OSError("the card was pulled out")
        yield PHOTO[300_000:]
    except OSError as error:
        print("the source logs:", error)


def store(request):
    whole = reply(body=PHOTO)
    request.peer.sendall(whole if CONTROL else whole[:300_000])


async def upload(edge, source):
    call = (
        binding()
        .Client(binding().Config(edges=[edge.address], root_pem=CA.read_text()))
        .upload(binding().Request(url=edge.url + "/photos", method="POST"))
    )
    try:
        await call.write_all(source)
        print("the app gets", (await call.response()).head.status)
    except Exception as error:  # noqa: BLE001
        print("the app gets", repr(error))


def shows():
    backend = Backend()
    edge = Edge(backend)
    asyncio.run(upload(edge, generator()))
    asyncio.run(upload(edge, urllib.request.urlopen(Backend(store).url + "/photo")))
    print(f"of {len(PHOTO)} bytes the backend took as whole:", [len(request.body) for request in backend.seen])
    need(not CONTROL or len(backend.seen) == 2, "a whole upload failed")
    return any(request.body != PHOTO for request in backend.seen)


main(shows)
