#!/usr/bin/env python3
"""An event stream ticks twice a second for longer than the edge's idle_timeout (here 4 s). The next request must use the
same connection. --control: idle_timeout is its default."""

import asyncio

from rig import *


def answer(request):
    if request.path != "/events":
        return b"ok"
    request.wfile.write(b"HTTP/1.1 200 X\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n")
    while True:
        request.wfile.write(b"2\r\nx\n\r\n"), time.sleep(0.5)


def case():
    sys.path.insert(0, f"{os.environ['BINDINGS']}/python")
    from larkwire import Client, Config, Request

    edge = Edge(Backend(answer), top="" if CONTROL else '[http3]\nidle_timeout = "4s"')
    root = pathlib.Path(CA).read_text()

    async def phone():
        client = Client(Config(edges=[edge.address], root_pem=root, bypass_proxy=True))
        events, read, until = (
            client.start(Request(url="https://localhost/events", timeout_ms=0)),
            0,
            time.monotonic() + 6,
        )
        await events.head()
        while time.monotonic() < until:
            read += len(await events.read(read))
        return (await client.send(Request(url="https://localhost/ride"))).metrics.reused_connection

    async def phones():
        return await asyncio.gather(*(phone() for _ in range(10)))

    reused = asyncio.run(phones())
    print(f"{reused.count(False)} of 10 phones dialled again")
    return not all(reused)


main(case)
