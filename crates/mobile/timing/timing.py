"""Times requests through the Python binding, one after another. Run it with `test.sh time`."""

import asyncio
import os
import statistics
import time
from collections.abc import Awaitable, Callable

from larkwire import Client, Config, Request

URL = "https://api.test"


async def measure(what: str, runs: int, run: Callable[[], Awaitable[None]]) -> None:
    waits = []
    for _ in range(runs):
        started = time.perf_counter()
        await run()
        waits.append(time.perf_counter() - started)
    print(f"Python {what}: median {statistics.median_high(waits[runs // 2 :]) * 1e6:.0f} us")


async def main() -> None:
    client = Client(Config(edges=[os.environ["EDGE"]], root_pem=os.environ["ROOT_PEM"]))
    stream = client.open(Request(url=f"{URL}/open/echo/timing", method="POST"))
    echoes = stream.body()

    async def fetch(size: int) -> None:
        assert len((await client.send(Request(url=f"{URL}/bytes/{size}"))).body) == size

    async def read() -> None:
        chunks = client.start(Request(url=f"{URL}/bytes/1000000")).body()
        assert sum([len(chunk) async for chunk in chunks]) == 1_000_000

    async def upload() -> None:
        call = client.upload(Request(url=f"{URL}/bytes/100", method="POST"))
        await call.write_all([bytes(62_500)] * 16)
        assert len((await call.response()).body) == 100

    async def echo() -> None:
        await stream.write(bytes(100))
        assert len(await anext(echoes)) == 100

    await measure("100 bytes", 10_000, lambda: fetch(100))
    await measure("1000000 bytes", 200, lambda: fetch(1_000_000))
    await measure("1000000 bytes as they come", 200, read)
    await measure("upload of 1000000 bytes", 200, upload)
    await measure("echo of 100 bytes on a stream", 10_000, echo)


asyncio.run(main())
