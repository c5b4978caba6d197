"""A program makes one request, and then hands work to multiprocessing, whose worker makes a Client of its own.
--control: the parent makes no request first."""

import asyncio
import multiprocessing
import os
import sys

from larkwire import Client, Config, Request, RequestError


def fetch(who):
    async def send():
        edge = f"127.0.0.1:{os.environ['EDGE_PORT']}"
        client = Client(Config(edges=[edge], root_pem=os.environ["ROOT_PEM"]))
        return await client.send(Request(url=f"https://{edge}/open/hello/x", timeout_ms=2000))

    try:
        print(who, "got", asyncio.run(send()).head.status, flush=True)
    except RequestError as error:
        print(who, "got", repr(error), flush=True)


if "--control" not in sys.argv:
    fetch("the parent")
worker = multiprocessing.get_context("fork").Process(target=fetch, args=["the worker"])  # the default on Linux
worker.start()
worker.join(30)
hangs = worker.is_alive()
if hangs:
    print("WRONG  the worker's request, with a deadline of 2 s, has not ended after 30 s")
    worker.kill()
sys.exit(41 if hangs else 40)
