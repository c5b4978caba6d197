#!/usr/bin/env -S python3 -B
"""When a clean link starts to lose packets at random, the edge slows to 1% of it, and small responses wait for many seconds.

The path has 120 ms and 8 Mbit/s down. An app asks for 60 responses of 200 bytes a second, three in four with u=5. That is 2% of
the link. After 3 s the downlink starts to lose 20% (`--loss 15` for less), with no runs and no outage. With --control it loses
as much from the start.
"""

import asyncio
import random
import statistics
import sys
import time

import common

LOSS = (int(sys.argv[sys.argv.index("--loss") + 1]) if "--loss" in sys.argv else 20) / 100
RATE, SECONDS, PHONES = 60, 24, 10


async def trial(phone, edge, name):
    """The worst median wait of any 3 s."""
    began, requests = time.time() + 2, []

    def drops(way, _):
        return way == "down" and (common.CONTROL or time.time() > began + 3) and random.random() < LOSS

    phone.new(name, common.Relay(edge, 0.06, up=187_500, down=1e6, drops=drops).port, tcp=False)
    if (await phone.send(name, "/")).get("status") != 200:
        common.cannot_run("a request failed")
    for n in range(RATE * SECONDS):
        if began + n / RATE > time.time() + 0.3:
            await asyncio.sleep(0.2)
        path, priority = (f"/tiles/{n}", "u=5") if n % 4 else ("/ride", "u=1")
        requests.append(
            phone.send(name, path + "?size=200", headers=[["priority", priority]], at=began + n / RATE, cancel_after=20)
        )
    waits = [it["end"] - it["start"] for it in await asyncio.gather(*requests)]
    medians = [round(statistics.median(waits[n : n + 3 * RATE]), 1) for n in range(0, len(waits), 3 * RATE)]
    print("the median wait in each 3 s:", medians)
    return max(medians)


async def main():
    program, backend = common.build(), await common.Backend.start()
    edge = common.edge(backend.port)
    phone = await common.Phone.start(program)
    slow = sum(it > 3 for it in await asyncio.gather(*[trial(phone, edge, n) for n in range(PHONES)]))
    print(f"{slow} of {PHONES} phones had a median of over 3 s")
    common.leave(int(slow >= 3))


asyncio.run(main())
