#!/usr/bin/env python3
"""One HTTP/3 connection opens 1,024 POSTs and sends no bodies. Every other client of its worker then gets 503.

Default settings. The control sends the bodies. With `--long`, each POST gets a byte every 25 s, and it looks again
after 75 s, which is past `head_timeout` and `body_timeout`.
"""

import sys
import uuid

from rig import *


def test():
    edge = Edge(backend())
    phone, stranger = Http3(edge.port), Http3(edge.port)
    assert phone.fetch("GET", "/ride")[0] == 200
    streams, fields = [], [("content-type", "application/grpc"), ("content-length", 5)]
    for _ in range(1024):
        streams.append(stranger.send("POST", "/upload", fields, b"hello" * CONTROL, end=CONTROL))
        stranger.wait(seconds=0)
    stranger.wait(seconds=4)
    for pause in [0, 75] if "--long" in sys.argv else [0]:
        for _ in range(pause // 25):
            for stream in [] if CONTROL else streams:
                stranger.h3.send_data(stream, b"x", end_stream=False)
            stranger.wait(seconds=25)
        pay = ["-d", "10 EUR", "-H", f"idempotency-key: {uuid.uuid4()}"]
        results = [
            phone.fetch("GET", "/ride", [("priority", "u=0")]),
            edge.ask("/pay", *pay),
            http1(edge.port, b"GET /ride HTTP/1.1\r\nhost: localhost\r\n\r\n"),
        ]
        print(f"after {pause} s: {edge.metric('backend_waiting'):.0f} waiting;", *results, sep="\n  ")
    return results[0][0] != 200


main(test)
