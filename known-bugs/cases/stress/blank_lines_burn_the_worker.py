#!/usr/bin/env python3
"""Each of 60 HTTP/1.1 connections sends 60 KB of empty lines, once. The worker is then busy for over half a
minute, and a phone's request takes 50 times as long.

The control sends the same number of bytes as one long field.
"""

from rig import *


def test():
    edge = Edge(backend())
    phone = Http3(edge.port)
    assert phone.fetch("GET", "/ride")[0] == 200
    peers, cpu = [tls(edge.port) for _ in range(int(os.environ.get("PEERS", "60")))], edge.cpu()
    for peer in peers:
        peer.sendall(b"GET / HTTP/1.1\r\nx: " + b"x" * 60000 if CONTROL else b"\n" * 60000)
    began, worst = time.monotonic(), 0
    while time.monotonic() - began < 30:
        time.sleep(4)
        result = edge.ask("/ride")
        worst = max(worst, result[2])
        print(f"{time.monotonic() - began:4.0f} s: edge CPU {edge.cpu() - cpu:.1f} s; a phone's GET: {result}")
    return edge.cpu() - cpu > 10


main(test)
