#!/usr/bin/env -S python3 -B
"""A download stops for good after a short fade of the uplink, since the credit that was lost in it is never sent again.

Each phone is on a link of 300 ms with 10% loss in runs of 4. Its app lets a download's window fill, as a player does, and
then reads those 2 MiB in about 0.12 s, and the rest as it comes. The uplink is dark for 150 ms, from the first copy of
MAX_STREAM_DATA on. After that the link loses nothing. With --control there is no fade. With --to-the-end the script waits
for what becomes of the stuck downloads.
"""

import asyncio
import random
import sys
import time

import common

SIZE, WINDOW, PHONES, PATIENCE = 3_000_000, 2_100_000, 48, 20


async def trial(phone, edge, name):
    await asyncio.sleep(name * 0.5)
    tap, bad, state = common.Tap(), {}, {"lossy": True, "fade": None, "credit": 0, "lost": 0}

    def drops(way, packet):
        frames = way == "up" and tap.frames(way, packet) or []
        if state["lossy"]:
            bad[way] = random.random() < (0.75 if bad.get(way) else 0.028)
            return bad[way] and not packet[0] & 0x80
        credit = max((it[2] for it in frames if it[:2] == ("MAX_STREAM_DATA", 0)), default=0)
        if credit and ("PING",) in frames and not state["fade"] and not common.CONTROL:
            state["fade"] = time.time()
        dark = way == "up" and state["fade"] and time.time() < state["fade"] + 0.15
        state["lost" if dark else "credit"] = max(state["lost" if dark else "credit"], credit)
        return dark

    relay = common.Relay(edge, 0.15, up=1e6, down=1e6, drops=drops)
    phone.new(name, relay.port, tcp=False)
    download = phone.send(name, f"/video?size={SIZE}", hold=True)
    await asyncio.sleep(9)
    state["lossy"], began, length, read = False, time.time(), random.uniform(0.10, 0.15), 0
    while read < WINDOW:
        await asyncio.sleep(0.001)
        due = int(min(1, (time.time() - began) / length) * WINDOW)
        phone.tell("step", name, id=download.id, bytes=due - read)
        read = due
    phone.tell("step", name, id=download.id, bytes=SIZE)
    if (await asyncio.wait([download], timeout=PATIENCE))[0]:
        return False if download.result()["bytes"] == SIZE else common.cannot_run(download.result())
    other = await phone.send(name, "/tile?size=20000")
    print(
        f"phone {name}: stuck for {PATIENCE} s. The edge has credit up to {state['credit']}, and {state['lost']} was lost."
        f" A new request gets {other.get('status')} in {other['end'] - other['start']:.1f} s"
    )
    if "--to-the-end" in sys.argv:
        end = await download
        print(
            f"phone {name}: ended after {end['end'] - began:.0f} s with {end['bytes']} bytes: {end.get('error', 'whole')}"
        )
    return True


async def main():
    program, backend = common.build(), await common.Backend.start()
    edge = common.edge(backend.port)
    phone = await common.Phone.start(program)
    stuck = await asyncio.gather(*[trial(phone, edge, name) for name in range(PHONES)])
    print(f"{sum(stuck)} of {PHONES} downloads were stuck")
    common.leave(int(any(stuck)))


asyncio.run(main())
