#!/usr/bin/env python3
"""A progress loop on `until_uploaded`, as in an app of 0.4.0, beside the writer of a payment with no length, behind nginx.

The control states the length.
"""

import asyncio
import time

from apps import client, end_of, payment
from common import CONTROL, Edge, main
from fronts import nginx

SIZE = 30_000


async def play():
    Edge(4433)
    app = client(f"127.0.0.1:{nginx(8443, 'proxy_http_version 1.1;')}")
    call = app.upload(payment("https://api.test/pay", [("content-length", str(SIZE))] * CONTROL))
    turns = longest = 0

    async def show_progress():
        nonlocal turns
        sent = 0
        while sent < SIZE:
            sent = await call.until_uploaded(sent + 1)
            turns += 1

    async def write():
        nonlocal longest
        for _ in range(3):
            began = time.monotonic()
            await call.write(bytes(SIZE // 3))
            await asyncio.sleep(0.5)
            longest = max(longest, time.monotonic() - began)
        call.finish()
        return await call.response()

    end, _ = await asyncio.gather(end_of(write()), show_progress(), return_exceptions=True)
    print(f"{end}; the loop turned {turns} times; a sleep of 0.5 s took {longest:.1f} s")
    return end != 200


main(lambda: asyncio.run(play()))
