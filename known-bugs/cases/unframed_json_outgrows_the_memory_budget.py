#!/usr/bin/env python3
"""Memory stays within its budget (docs/guarantees.md).

40 phones each pay once, and read a JSON receipt of 3 MB that only a close ends, at an edge with 64 MiB.
--control gives the receipt a length.
"""

import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import CONTROL, Edge, main, need, request, till

PHONES, BUDGET_MIB = 40, 64
PIECES = [b'["', *[b"a" * 100_000] * 30, b'"]']
LENGTH = b"content-length: %d\r\n" % sum(map(len, PIECES)) if CONTROL else b""


def stream(payment):
    payment.peer.sendall(b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\nconnection: close\r\n%s\r\n" % LENGTH)
    for piece in PIECES:
        payment.peer.sendall(piece)
        time.sleep(0.15)


def peak_mib(edge):
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{edge.process.pid}/status").read_text())[0]) >> 10


def shows():
    edge = Edge(backend := till(), top=f'memory_budget = "{BUDGET_MIB}MiB"')
    need(edge.pay().status == 201, "a plain payment failed")
    backend.answer, before = stream, peak_mib(edge)

    def pay(number):
        flags = [f"--edge={edge.address}", "-d", f"ride{number}", "--keyed", "-H", "authorization: Bearer d"]
        done = request("https://localhost/pay", *flags)
        return "receipt" if (done.code, done.body) == (0, b"".join(PIECES)) else f"exit {done.code}"

    with ThreadPoolExecutor(PHONES) as phones:
        ends = Counter(phones.map(pay, range(PHONES)))
    time.sleep(2)
    growth = peak_mib(edge) - before
    print(dict(ends), f"after {len(backend.seen) - 1} charges; the edge grew by {growth} MiB")
    return ends["receipt"] < PHONES or growth > BUDGET_MIB


main(shows)
