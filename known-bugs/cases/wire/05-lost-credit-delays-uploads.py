#!/usr/bin/env -S python3 -B
"""One lost packet that holds only ACK and MAX_DATA delays 8 of 20 uploads by most of a round trip.

Twenty POSTs of 15 KB start together, on a path of 300 ms and 5 Mbit/s up that loses nothing else. The relay drops the edge's
third MAX_DATA. With --control it drops nothing.
"""

import asyncio
import statistics

import common

ALLOWED = 0.025 + 0.003  # the promise's 25 ms, and a whole packet's time on this uplink


async def trial(phone, edge, name, lose):
    """When each upload ended, the first first."""
    await asyncio.sleep(name * 1.2)
    tap, credits = common.Tap(), []

    def drops(way, packet):
        frames = way == "down" and tap.frames(way, packet) or []
        if any(it[0] == "MAX_DATA" for it in frames):
            credits.append(frames)
            return lose and len(credits) == 3 and all(it[0] != "STREAM" for it in frames)

    phone.new(name, common.Relay(edge, 0.15, up=625_000, down=2_500_000, drops=drops).port, tcp=False)
    for _ in range(2):
        await phone.send(name, "/orders", method="POST", body=10)
    await asyncio.sleep(0.5)
    ends = await asyncio.gather(*[phone.send(name, f"/photos/{n}", method="POST", body=15_000) for n in range(20)])
    if any(it.get("status") != 200 for it in ends):
        common.cannot_run("a request failed")
    return sorted(it["end"] - it["start"] for it in ends), credits[2]


async def main():
    program, backend = common.build(), await common.Backend.start()
    edge = common.edge(backend.port)
    phone = await common.Phone.start(program)
    runs = await asyncio.gather(*[trial(phone, edge, n, n % 2 and not common.CONTROL) for n in range(14)])
    usual = [statistics.median(it) for it in zip(*[times for times, _ in runs[::2]])]
    counts = []
    for times, frames in runs[1::2]:
        slips = [it - clean for it, clean in zip(times, usual)]
        counts.append(sum(it > 2 * ALLOWED for it in slips))
        print(
            f"{'kept' if common.CONTROL else 'lost'} {frames}: {counts[-1]} uploads late, by up to {max(slips) * 1000:.0f} ms"
        )
    common.leave(int(statistics.median(counts) > 0))


asyncio.run(main())
