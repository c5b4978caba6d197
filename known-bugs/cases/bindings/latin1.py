"""Two responses whose `location` differs in one Latin-1 byte reach the app alike. --control: they differ in an ASCII byte."""

import asyncio
import os
import sys

from larkwire import *


async def main():
    client = Client(Config(edges=[f"127.0.0.1:{os.environ['EDGE_PORT']}"], root_pem=os.environ["ROOT_PEM"]))
    seen = set()
    for letter in ("e", "f") if "--control" in sys.argv else ("%C3%A9", "%C3%A8"):  # the backend answers in Latin-1
        head = (
            await client.send(Request(url=f"https://api.test/open/moved/x?to=/caf{letter}", method="POST", body=b"x"))
        ).head
        seen |= {header.value for header in head.headers if header.name == "location"}
    print(ascii(seen))
    return {1: 41, 2: 40}.get(len(seen), 2)


sys.exit(asyncio.run(main()))
