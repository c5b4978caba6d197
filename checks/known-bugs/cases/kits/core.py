"""A lossy UDP relay, and the two ends of apps/core_mirror.rs."""

import heapq
import json
import os
import random
import select
import socket
import subprocess
import threading
import time

import rig


class Link:
    """Relays UDP to `port`, with loss, duplication and jitter each way. `rebind()` gives its clients new ports.

    `sees(datagram, is_up)` may return False to lose a datagram.
    """

    def __init__(self, port, round_trip=0.06, loss=0.0, twice=0.0, jitter=0.0, seed=0, sees=None):
        self.target, self.round_trip, self.loss, self.twice, self.jitter = port, round_trip, loss, twice, jitter
        self.port, self.random, self.sees, self.source = rig.port(), random.Random(seed), sees, "127.0.0.1"
        self.address, self.front = f"127.0.0.1:{self.port}", self.socket("127.0.0.1", self.port)
        self.backs, self.clients = {}, {}
        rig.in_background(self.carry)

    @staticmethod
    def socket(host, port=0):
        made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        made.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
        made.bind((host, port))
        made.setblocking(False)
        return made

    def rebind(self, source="127.0.0.1"):
        self.source, self.backs = source, {}

    def carry(self):
        due, count = [], 0
        while True:
            wait = min(max(due[0][0] - time.monotonic(), 0), 0.02) if due else 0.02
            for ready in select.select([self.front, *self.clients], [], [], wait)[0]:
                for _ in range(64):
                    try:
                        data, sender = ready.recvfrom(65536)
                    except OSError:
                        break
                    is_up, backs = ready is self.front, self.backs
                    if is_up and sender not in backs:
                        backs[sender] = self.socket(self.source)
                        self.clients[backs[sender]] = sender
                    if not is_up and backs.get(self.clients[ready]) is not ready:
                        continue
                    way = (backs[sender], ("127.0.0.1", self.target)) if is_up else (self.front, self.clients[ready])
                    if self.sees and self.sees(data, is_up) is False or len(data) > 1472:
                        continue
                    for _ in range(1 + (self.random.random() < self.twice)):
                        if self.random.random() >= self.loss:
                            count += 1
                            delay = self.round_trip / 2 + self.random.random() * self.jitter
                            heapq.heappush(due, (time.monotonic() + delay, count, data, way))
            while due and due[0][0] <= time.monotonic():
                _, _, data, (out, to) = heapq.heappop(due)
                try:
                    out.sendto(data, to)
                except OSError:
                    pass


def program():
    return os.environ["PROGRAMS"] + "/core_mirror"


class Mirror:
    """A `larkwire::Server` that tells each client what arrived."""

    def __init__(self, **settings):
        self.port = rig.port()
        self.address = f"127.0.0.1:{self.port}"
        self.process = rig.start(
            program(), "serve", json.dumps({"listen": self.address, **settings}), stdout=subprocess.PIPE
        )
        rig.need(self.process.stdout.readline(), "the server did not start")


class Asker:
    """An app that sends exact header lists, over HTTP/3 alone unless `tcp` is set."""

    def __init__(self, *edges, enter=(), **settings):
        settings = {"edges": [getattr(edge, "address", edge) for edge in edges], **settings}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = rig.start(*enter, program(), "ask", json.dumps(settings), **pipes)
        self.count, self.ends, self.lock = 0, {}, threading.Lock()
        rig.in_background(self.listen)

    def listen(self):
        for line in self.process.stdout:
            end = json.loads(line)
            self.ends[end["id"]] = end

    def begin(self, path="/", **command):
        with self.lock:
            self.count += 1
            command = {"id": self.count, "url": "https://api.test" + path, **command}
            self.process.stdin.write(json.dumps(command).encode() + b"\n")
            self.process.stdin.flush()
            return self.count

    def end(self, number, seconds=100):
        rig.need(rig.until(lambda: number in self.ends, seconds, 0.002), "a command did not end")
        return self.ends[number]

    def send(self, path="/", **command):
        return self.end(self.begin(path, **command))
