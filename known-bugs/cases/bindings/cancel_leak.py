"""Starts five downloads of 1 MB at once, takes the first to finish and cancels the rest, 200 times.
--control: it waits for all five."""

import asyncio
import gc
import os
import sys

from larkwire import Client, Config, Request

edge = f"127.0.0.1:{os.environ['EDGE_PORT']}"
client = Client(Config(edges=[edge], root_pem=os.environ["ROOT_PEM"]))
request = Request(url=f"https://{edge}/open/file/x?parts=16")


def resident_mib():
    gc.collect()
    with open("/proc/self/statm") as statm:
        return int(statm.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


async def main():
    sizes = []
    for turn in range(201):
        tasks = [asyncio.create_task(client.send(request)) for _ in range(5)]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if "--control" not in sys.argv:
            for task in tasks:
                task.cancel()
        await asyncio.wait(tasks)
        if turn % 50 == 0:
            sizes.append(resident_mib())
    print("resident MiB after every 50 turns:", sizes)
    return sizes[-1] - sizes[1] > 40


sys.exit(41 if asyncio.run(main()) else 40)
