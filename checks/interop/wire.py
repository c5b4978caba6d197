"""A path between QUIC peers on loopback. It delays, drops and damages datagrams, and keeps a copy of each."""

import heapq
import itertools
import random
import select
import socket
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from threading import Thread
from typing import Any, Self

ECT0, CE = 2, 3
HEADER_FORM = 0x80


@dataclass
class Datagram:
    at: float
    up: bool
    data: bytes
    ecn: int
    flow: int
    """Which of the clients' addresses it belongs to, in order of appearance."""
    index: int
    """How many came before it in its flow and direction."""
    seen_as: tuple[str, int]
    """The client's address, as the server sees it."""
    lost: bool = False
    damaged: bool = False
    late_s: float = 0
    marked: bool = False

    @property
    def arrived(self) -> bool:
        return not (self.lost or self.damaged)


@dataclass
class Flow:
    number: int
    client: Any
    outside: socket.socket
    counts: list[int] = field(default_factory=lambda: [0, 0])


class Wire:
    """Each datagram goes through `meddle`, which may change its fate. Only 1-RTT packets meet the random `loss`."""

    def __init__(self, host: str, port: int) -> None:
        self.delay_s, self.loss = 0.01, 0.03
        # If not, a client's new socket gets through only if it starts a handshake.
        self.lets_clients_move = True
        self.meddle: Callable[[Datagram], None] = lambda _: None
        self.datagrams: list[Datagram] = []
        self.random = random.Random(1)
        self.host, self.server = host, (host, port)
        self.ipv6 = ":" in host
        self.sockets: dict[socket.socket, Flow | None] = {}
        self.inside = self.bind(host)
        self.port: int = self.inside.getsockname()[1]
        self.flows: dict[Any, Flow] = {}
        self.queue: list[tuple[float, int, socket.socket, bytes, int, Any]] = []
        self.order = itertools.count()
        self.open = True
        self.thread = Thread(target=self.relay)

    def __enter__(self) -> Self:
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.open = False
        self.thread.join()
        for each in self.sockets:
            each.close()

    def rebind(self, host: str) -> None:
        """Gives every client a new address, as a NAT might. What is sent to the old one is lost."""
        for flow in self.flows.values():
            flow.outside = self.bind(host)
            self.sockets[flow.outside] = flow

    def bind(self, host: str) -> socket.socket:
        bound = socket.socket(socket.AF_INET6 if self.ipv6 else socket.AF_INET, socket.SOCK_DGRAM)
        option = (socket.IPPROTO_IPV6, socket.IPV6_RECVTCLASS) if self.ipv6 else (socket.IPPROTO_IP, socket.IP_RECVTOS)
        bound.setsockopt(*option, 1)
        bound.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        bound.bind((host, 0))
        self.sockets[bound] = None
        return bound

    def relay(self) -> None:
        option = (socket.IPPROTO_IPV6, socket.IPV6_TCLASS) if self.ipv6 else (socket.IPPROTO_IP, socket.IP_TOS)
        while self.open:
            while self.queue and self.queue[0][0] <= time.monotonic():
                _, _, sender, data, ecn, to = heapq.heappop(self.queue)
                sender.sendmsg([data], [(*option, ecn.to_bytes(4, sys.byteorder))], 0, to)
            wait = min(max(self.queue[0][0] - time.monotonic(), 0), 0.05) if self.queue else 0.05
            for ready in select.select(list(self.sockets), [], [], wait)[0]:
                self.receive(ready)

    def receive(self, ready: socket.socket) -> None:
        data, [(_, _, tos)], _, source = ready.recvmsg(65536, 64)
        flow, up = self.sockets[ready] or self.flows.get(source), ready is self.inside
        if flow is None and not self.lets_clients_move and not data[0] & HEADER_FORM:
            return
        if flow is None:
            flow = self.flows[source] = Flow(len(self.flows), source, self.bind(self.host))
            self.sockets[flow.outside] = flow
        outside = flow.outside if up else ready
        ecn = int.from_bytes(tos, sys.byteorder) & 3
        datagram = Datagram(time.monotonic(), up, data, ecn, flow.number, flow.counts[up], outside.getsockname()[:2])
        flow.counts[up] += 1
        unlucky = not data[0] & HEADER_FORM and self.random.random() < self.loss
        datagram.lost = unlucky or outside is not flow.outside or len(data) > 1472
        self.meddle(datagram)
        self.datagrams.append(datagram)
        if datagram.damaged:
            # Half of the time in the header, as far as a long one goes.
            at = self.random.randrange(min(len(data), self.random.choice([50, len(data)])))
            data = data[:at] + bytes([data[at] ^ self.random.randrange(1, 256)]) + data[at + 1 :]
        if not datagram.lost:
            sender, to = (outside, self.server) if up else (self.inside, flow.client)
            due = datagram.at + self.delay_s + datagram.late_s
            heapq.heappush(self.queue, (due, next(self.order), sender, data, CE if datagram.marked else ecn, to))
