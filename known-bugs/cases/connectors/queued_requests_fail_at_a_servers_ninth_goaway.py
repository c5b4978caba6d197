#!/usr/bin/env python3
"""A request that no attempt can have run is sent again until its deadline.

An app starts 3,000 requests at a healthy nginx over HTTP/2, which ends each connection in good order after 100
(`keepalive_requests`). In the control that limit is 1,000.
"""

import asyncio
import collections
import time

from rig import CONTROL, binding, client, main, need, nginx


async def app(address):
    larkwire, phone = binding(), client()

    async def get(number):
        try:
            return (await phone.send(larkwire.Request(url=f"https://{address}/tiles/{number}"))).head.status
        except larkwire.RequestError as error:
            return repr(error)

    return collections.Counter(await asyncio.gather(*map(get, range(3000))))


def shows():
    address = nginx(f"keepalive_requests {1000 if CONTROL else 100}; location / {{ return 200 ok; }}")
    began = time.monotonic()
    outcomes = asyncio.run(app(address))
    print(f"after {time.monotonic() - began:.1f} s of 75: {dict(outcomes)}")
    need(outcomes[200] and time.monotonic() - began < 60, "nginx must answer well before the deadline")
    return outcomes[200] < 3000


main(shows)
