#!/usr/bin/env -S python3 -B
"""While short urgent POSTs keep the uplink busy, nothing less urgent gets a byte: not an upload, a small POST or a tile's GET.

One client on the `city` link uploads a video with no priority. From 5 s on it also keeps sixty POSTs of 8 KB open, with
`priority: u=2`. At 15 s it asks for a tile, with u=5, and sends a POST of 300 bytes with no priority. With --control the sixty
have 70 KB, which fills the link just as well. `--size 30000 --at-once 20` starves only the video. Takes about 2 minutes.
"""

import asyncio
import sys
import time

import common


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


async def main():
    size, headers = 70_000 if common.CONTROL else option("--size", 8000), [["priority", option("--priority", "u=2")]]
    program, backend = common.build(), await common.Backend.start()
    link = common.link(common.edge(backend.port), "--link", option("--link", "city"))
    phone = await common.Phone.start(program)
    phone.new(0, link, tcp=False)
    await phone.send(0, "/")
    began, video = time.time(), phone.send(0, "/video", method="POST", body=30_000_000, cancel_after=80)

    small = {
        "the tile": phone.send(0, "/tile?size=5000", headers=[["priority", "u=5"]], at=began + 15),
        "the small POST": phone.send(0, "/orders", method="POST", body=300, at=began + 15),
    }

    async def keep_posting():
        await asyncio.sleep(5)
        while not video.done():
            await phone.send(0, "/short", method="POST", body=size, headers=headers)

    await asyncio.gather(*[keep_posting() for _ in range(option("--at-once", 60))])
    end, tens = video.result(), {}
    for path in ("/video", "/short"):
        tens[path] = [
            sum(size for at, size in backend.arrivals[path] if (at - began) // 10 == ten) // 1000 for ten in range(8)
        ]
        print(f"{path}: KB at the backend in each 10 s {tens[path]}")
    share = sum(tens["/video"][1:6]) / sum(tens["/video"][1:6] + tens["/short"][1:6])
    print(
        f"the video's share from 10 to 60 s: {share:.1%}. It",
        "is still going"
        if "cancelled" in end
        else f"ended after {end['end'] - began:.0f} s: {end.get('error') or end['status']}",
    )
    waits = []
    for name, request in small.items():
        end = await request
        waits.append(end["end"] - end["start"])
        print(f"{name} took {waits[-1]:.1f} s: {end.get('error') or end['status']}")
    common.leave(int(share < 0.05 or max(waits) > 20))


asyncio.run(main())
