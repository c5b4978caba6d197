"""Phones in network namespaces of their own, their radios, and an app on the Rust client."""

import fcntl
import json
import os
import queue
import socket
import struct
import subprocess
import threading
import time

from rig import CA, HOSTS, Edge, certify, start, wait_until

EDGES = "10.9.9.1"


def distant_edge(backend, routes="[[route]]"):
    """An edge at an address that a phone's radio reaches."""
    ip(f"address replace {EDGES}/32 dev lo")
    certify(HOSTS, [EDGES])
    return Edge(backend, routes, host=EDGES)


class App:
    """apps/src/bin/phone.rs, with default settings unless others are given."""

    def __init__(self, *edges, phone=None, **settings):
        settings = {"ca": str(CA), "edges": [getattr(edge, "address", edge) for edge in edges], **settings}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = start(
            *(phone.enter if phone else []), os.environ["PROGRAMS"] + "/phone", json.dumps(settings), **pipes
        )
        self.count, self.ends, self.heads, self.lengths, self.lock = 0, {}, {}, {}, threading.Lock()
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            news = json.loads(line)
            if news["event"] == "data":
                self.lengths[news["id"]] = news["length"]
            elif news["event"] == "head":
                self.heads[news["id"]] = news["head"]
            else:
                self.ends[news["id"]] = {**news, "at": time.monotonic()}

    def tell(self, do, **command):
        with self.lock:
            self.count += 1
            self.process.stdin.write(json.dumps({"id": self.count, "do": do, **command}).encode() + b"\n")
            self.process.stdin.flush()
            return self.count

    def begin(self, method, path, **options):
        return self.tell("send", method=method, url=path if "://" in path else "https://api.test" + path, **options)

    def end(self, number, seconds=100):
        wait_until(lambda: number in self.ends, "a command did not end", seconds)
        return self.ends[number]

    def send(self, method, path, **options):
        return self.end(self.begin(method, path, **options))

    def do(self, what, **command):
        return self.end(self.tell(what, **command))


def brief(end):
    end = {**end, "body": end.get("body", "")[:24]}
    return {name: value for name, value in end.items() if name not in ("headers", "at", "event", "id", "sum")}


def ip(words, enter=()):
    subprocess.run([*enter, "ip", *words.split()], check=True)


class Phone:
    """A network namespace, which reaches the edges only over its radios."""

    def __init__(self):
        holder = start("unshare", "--net", "sh", "-c", "echo; exec sleep 900", stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.pid, self.enter = holder.pid, ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        ip("link set lo up", self.enter)


class Radio:
    """Carries a phone's IP packets, with a round trip in seconds and a rate in bytes a second each way.

    It loses those for which `loses(packet, is_up)` is true.
    """

    count = 0

    def __init__(self, phone, name="wlan0", round_trip=0.06, rate=None, loses=lambda packet, is_up: False):
        Radio.count += 1
        self.phone, self.name, self.number, self.host = phone, name, Radio.count, 1
        self.round_trip, self.rate, self.loses = round_trip, rate, loses
        near, far = self.device(name), self.device(f"mast{self.number}")
        ip(f"link set {name} netns {phone.pid}")
        ip(f"link set mast{self.number} up")
        ip(f"route add 10.{100 + self.number}.0.0/16 dev mast{self.number}")
        ip(f"link set {name} up", phone.enter)
        self.new_address()
        for ends in (near, far, True), (far, near, False):
            threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def new_address(self):
        self.host += 1
        ip(f"-4 address flush dev {self.name}", self.phone.enter)
        ip(f"address add 10.{100 + self.number}.0.{self.host}/32 dev {self.name}", self.phone.enter)
        ip(f"route replace default dev {self.name} metric {self.number}", self.phone.enter)

    @staticmethod
    def device(name):
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))  # TUNSETIFF, bare IP packets
        return descriptor

    def carry(self, source, sink, is_up):
        on_the_way, free_at = queue.SimpleQueue(), 0

        def deliver():
            while True:
                due, packet = on_the_way.get()
                if (wait := due - time.monotonic()) > 0:
                    time.sleep(wait)
                try:
                    os.write(sink, packet)
                except OSError:
                    pass

        threading.Thread(target=deliver, daemon=True).start()
        while True:
            try:
                packet = os.read(source, 2000)
            except OSError:
                return
            now = time.monotonic()
            if packet[0] >> 4 == 4 and free_at < now + 0.3 and not self.loses(packet, is_up):
                free_at = max(free_at, now) + (len(packet) / self.rate if self.rate else 0)
                on_the_way.put((free_at + self.round_trip / 2, packet))


def is_udp(packet, is_up=None):
    return packet[9] == socket.IPPROTO_UDP
