#!/usr/bin/env python3
"""An upload's time limit counts only stalls, so a payment that is still moving is sent again when its edge dies.

A payment's 450 kB take 9 s, and its edge is killed and restarted after 7. The timeout of 5 s only shortens the case: by default it
takes an upload of over 75 s. In the control the edge is killed after 2 s, and the upload still outlasts the timeout.
"""

import asyncio

from rig import CONTROL, Backend, Edge, binding, main


async def app(edge):
    async def pieces():
        for number in range(45):
            if number == (10 if CONTROL else 35):
                edge.kill(), edge.start()
            yield bytes(10_000)
            await asyncio.sleep(0.2)

    call = edge.client().upload(
        binding().Request(url=edge.url + "/claims", method="POST", add_key=True, timeout_ms=5000)
    )
    try:
        await call.write_all(pieces())
        print("status", (await call.response()).head.status)
    except binding().RequestError as error:
        print(repr(error))
        return True
    return False


main(lambda: asyncio.run(app(Edge(Backend()))))
