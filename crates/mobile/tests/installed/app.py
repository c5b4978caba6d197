"""An app that has only the wheel. Run it with packaging/check-installed.sh."""

import asyncio
import os

from larkwire import Client, Config, Request


async def main():
    edges = [os.environ["EDGE"]]
    client = Client(Config(edges=edges, root_pem=os.environ["ROOT_PEM"], tcp_fallback=False, ticket_folder="tickets"))
    count = Request(url="https://api.test/count/order")
    assert (await client.send(count)).body == b"0"

    payment = Request(url="https://api.test/pay/order", method="POST", body=b"12.50")
    payment.handle = await client.prepare(payment)
    for _ in range(2):
        # `response` is one of the methods that are appended to the generated module.
        assert (await client.start(payment).response()).body == b"paid 12.50"
    assert (await client.send(count)).body == b"1"
    print("ok: a payment that was sent twice ran once")


asyncio.run(main())
