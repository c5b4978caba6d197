#!/usr/bin/env -S python3 -B
"""With uploads of three urgencies, the least urgent gets no byte at all, and fails at its deadline.

One client on the `city` link starts five long uploads together, with `priority` u=3, 3, 4, 4 and 5. With --control the
last has u=4 too, so that there are two urgencies. `--urgencies 3,3,3,5,5,5,6` and `--link rural` give other forms. Takes 95 s.
"""

import asyncio
import itertools
import sys
import time

import common


def option(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


async def main():
    urgencies = option("--urgencies", "3,3,4,4,5").split(",")
    if common.CONTROL:
        urgencies = [min(it, sorted(set(urgencies))[1]) for it in urgencies]
    program, backend = common.build(), await common.Backend.start()
    link = common.link(common.edge(backend.port), "--link", option("--link", "city"))
    phone = await common.Phone.start(program)
    phone.new(0, link, tcp=False)
    await phone.send(0, "/")
    began = time.time()
    uploads = [
        phone.send(
            0, f"/upload/{n}", method="POST", body=30_000_000, headers=[["priority", f"u={it}"]], cancel_after=90
        )
        for n, it in enumerate(urgencies)
    ]
    starved = False
    for n, end in enumerate(await asyncio.gather(*uploads)):
        arrivals = backend.arrivals[f"/upload/{n}"]
        tens = [sum(size for at, size in arrivals if (at - began) // 10 == ten) // 1000 for ten in range(9)]
        times = [began, *(at for at, _ in arrivals), end["end"]]
        gap = max(later - earlier for earlier, later in itertools.pairwise(times))
        print(
            f"u={urgencies[n]}: KB at the backend in each 10 s {tens}, longest wait {gap:.0f} s,",
            "still going"
            if "cancelled" in end
            else f"ended after {end['end'] - began:.0f} s: {end.get('error') or end['status']}",
        )
        starved |= gap > 45
    common.leave(int(starved))


asyncio.run(main())
