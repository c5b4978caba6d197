"""Times requests through the Python binding, one after another. Run it with `test.sh time`."""

import asyncio
import os
import statistics
import time

from larkwire import Client, Config, Request


async def main() -> None:
    client = Client(Config(edges=[os.environ["EDGE"]], root_pem=os.environ["ROOT_PEM"]))
    for size, runs in [(100, 10_000), (1_000_000, 200)]:
        waits = []
        for _ in range(runs):
            started = time.perf_counter()
            response = await client.send(Request(url=f"https://api.test/bytes/{size}"))
            waits.append(time.perf_counter() - started)
            assert len(response.body) == size
        print(f"Python {size} bytes: median {statistics.median_high(waits[runs // 2 :]) * 1e6:.0f} us")


asyncio.run(main())
