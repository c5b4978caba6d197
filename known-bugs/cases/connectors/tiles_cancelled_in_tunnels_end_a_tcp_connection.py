#!/usr/bin/env python3
"""Neither a tunnel nor a cancelled read costs another request, over TCP as over HTTP/3.

UDP is blocked. In each round the app sends one write and 120 tiles, a tunnel of 6 s begins before their answers arrive, and the
app cancels the tiles. In the control it cancels them after the tunnel.
"""

import asyncio
import time

from rig import CONTROL, Backend, Edge, TcpRelay, binding, client, main, need, reply

TILES, ROUNDS = 120, 12


def answer(request):
    if request.method == "POST":
        time.sleep(2)
    return reply(body=bytes(2000))


async def app(relay, backend):
    larkwire, phone = binding(), client(edges=[relay.address])
    need((await phone.send(larkwire.Request(url=relay.url))).head.http_version == 2, "it must use HTTP/2")
    for number in range(1, ROUNDS + 1):
        backend.seen.clear()
        relay.down.clear()
        write = asyncio.create_task(phone.send(larkwire.Request(url=relay.url + "/rating", method="POST", body=b"5")))
        tiles = [phone.start(larkwire.Request(url=f"{relay.url}/tiles/{number}/{x}")) for x in range(TILES)]
        for _ in range(50):
            await asyncio.sleep(0.02)
            if len(backend.seen) > TILES:
                break
        await asyncio.sleep(0.1)
        relay.up.clear()
        for tile in [] if CONTROL else tiles:
            tile.cancel()
        await asyncio.sleep(6)
        relay.up.set(), relay.down.set()
        try:
            await write
        except larkwire.RequestError as error:
            print(f"after {number * TILES} cancelled tiles, the write failed: {error!r}")
            return True
        for tile in tiles:
            tile.cancel()
        await asyncio.sleep(0.5)
    return False


def shows():
    backend = Backend(answer)
    return asyncio.run(app(TcpRelay(Edge(backend).address), backend))


main(shows)
