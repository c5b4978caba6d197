#!/usr/bin/env python3
"""F3320 and F3148 together. A payments route becomes a redirect, one edge at a time. `request --handle FILE` stores its
handle, and a second run resumes that file over a slow path to an edge with the old route. The first run is given the other
edge's 308, and moves the handle to the new host. Both hosts charge. Python withholds that 308 from a stored handle.

--control: the first run's edge has the old route too.
"""

import queue
import socket
import subprocess
import time
from pathlib import Path

from rig import CA, CONTROL, LARKWIRE, Edge, in_background, main, port, request, start, till, wait_until

PAYMENT = ["--handle", "handle", "-d", "cents=1250", "-i"]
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


def pay(edge: Edge, delay: float) -> subprocess.Popen[bytes]:
    path = SlowPath(edge)
    path.delay = delay
    words = ["https://api.test/pay", "--ca", CA, "--edge", f"127.0.0.1:{path.port}", "--http3-only", *PAYMENT]
    return start(LARKWIRE, "request", *words, stdout=subprocess.PIPE)


def shows() -> bool:
    backend = till()
    old, new = Edge(backend, OLD), Edge(backend, OLD if CONTROL else MOVED)
    first = pay(new, 0.6)
    wait_until(Path("handle").exists, "the handle")
    second = pay(old, 1.0)
    print("first run:", answer := first.communicate()[0][:12])
    if b"308" in answer:
        print("it follows:", request("https://shared.test/pay", "--edge", new.address, *PAYMENT).text)
    print("second run:", second.communicate()[0][:12])
    charges = [(it.headers["host"], it.headers["idempotency-key"]) for it in backend.seen]
    print("charges:", charges)
    return len(charges) > 1


main(shows)
