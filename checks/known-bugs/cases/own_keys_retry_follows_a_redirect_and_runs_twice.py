#!/usr/bin/env python3
"""F3320 with the app's own key. A payments route becomes a redirect, one edge at a time. A call ends as unknown while its
attempt is held up on the way to an edge with the old route. The app sends the same key again, as the manual says, and the
same client gives it the other edge's 308. The app follows with that key, the first attempt arrives, and both are charged.

--control: the second edge has the old route too.
"""

import asyncio
import queue
import socket
import time
from types import ModuleType

from rig import CA, CONTROL, Edge, binding, in_background, key, main, need, port, till

OLD = "[[route]]"
MOVED = """
[[route]]
host = "api.test"
path = "/pay"
respond = { status = 308, headers = { location = "https://shared.test${target}" } }
[[route]]
"""


class SlowPath:
    """Passes datagrams to an edge in their order, each after `delay` seconds, and passes its own back at once."""

    def __init__(self, edge: Edge) -> None:
        self.delay, self.port, self.client = 0.0, port(), ("", 0)
        self.waiting: queue.Queue[tuple[float, bytes]] = queue.Queue()
        self.front, self.back = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        self.front.bind(("127.0.0.1", self.port))
        self.back.connect(("127.0.0.1", edge.port))
        for work in (self.take, self.give, self.answer):
            in_background(work)

    def take(self) -> None:
        while True:
            data, self.client = self.front.recvfrom(65536)
            self.waiting.put((time.monotonic() + self.delay, data))

    def give(self) -> None:
        while True:
            due, data = self.waiting.get()
            time.sleep(max(0, due - time.monotonic()))
            self.back.send(data)

    def answer(self) -> None:
        while True:
            data = self.back.recv(65536)
            self.front.sendto(data, self.client)


async def pay(lark: ModuleType, first: Edge, second: Edge) -> None:
    path = SlowPath(first)
    client = lark.Client(lark.Config(edges=[f"127.0.0.1:{path.port}"], root_pem=CA.read_text()))
    own = [lark.Header(name="idempotency-key", value=key())]
    payment = lark.Request(url="https://api.test/pay", method="POST", headers=own, body=b"cents=1250", timeout_ms=1000)
    await client.send(lark.Request(url="https://api.test/rides"))
    await client.prepare(lark.Request(url="https://api.test/pay", method="POST"))  # The client has paid before.
    path.delay = 8
    try:
        await client.send(payment)
        need(False, "the first call was answered")
    except lark.RequestError.OutcomeUnknown:
        print("the first call ends as unknown")
    client.set_edges([f"127.0.0.1:{path.port}", second.address])
    payment.timeout_ms = 20_000
    response = await client.send(payment)
    headers = {header.name: header.value for header in response.head.headers}
    print("the retry gets", response.head.status, headers.get("larkwire-verdict"), headers.get("location"))
    if response.head.status == 308:
        payment.url = headers["location"]
        response = await client.send(payment)
        print("it follows with its key, and gets", response.head.status, response.body)
    need(response.head.status == 201, "the payment failed")
    await asyncio.sleep(9)


def shows() -> bool:
    backend = till()
    asyncio.run(pay(binding(), Edge(backend, OLD), Edge(backend, OLD if CONTROL else MOVED)))
    charges = [(it.headers["host"], it.headers["idempotency-key"]) for it in backend.seen if it.method == "POST"]
    print("charges:", charges)
    return len(charges) > 1


main(shows)
