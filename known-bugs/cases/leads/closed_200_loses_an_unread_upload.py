#!/usr/bin/env python3
"""An aiohttp handler begins a 200 of unknown length, and reads its upload 8 s later. The app has closed the response by then.

--control answers 202.
"""

import asyncio

from aiohttp import web
from common import *

SIZE = 20_000


async def scene():
    lark, read = bindings(), asyncio.Future()

    async def upload(request):
        response = web.StreamResponse(status=202 if CONTROL else 200)
        await response.prepare(request)
        await response.write(b"accepted")
        await asyncio.sleep(8)
        try:
            read.set_result(len(await request.read()))
        except OSError:
            read.set_result(0)
        return response

    (app := web.Application()).router.add_post("/photo", upload)
    await (runner := web.AppRunner(app)).setup()
    await web.TCPSite(runner, "127.0.0.1", number := port()).start()
    edge = await asyncio.to_thread(Edge, f"http://127.0.0.1:{number}")
    client = lark.Client(lark.Config(edges=[f"127.0.0.1:{edge.port}"], root_pem=CA.read_text()))
    call = client.start(lark.Request(url=edge.url + "/photo", method="POST", body=bytes(SIZE)))
    status = (await call.head()).status
    del call
    print(f"the app got {status}, and the backend {await read} of {SIZE} bytes")
    need(status < 300, "no success")
    return await read < SIZE


def shows():
    return asyncio.run(scene())


main(shows)
