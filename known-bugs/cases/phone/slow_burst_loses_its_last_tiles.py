#!/usr/bin/env python3
"""Limits are the same over HTTP/3 and HTTP/2, and nothing starves (docs/guarantees.md).

An app asks for 60 tiles of 50 kB over a clean link of 240 kbit/s, which needs 105 s for them. The backend answers each at
once. All must arrive. --control blocks UDP, so that they come over HTTP/2.
"""

from common import CONTROL, App, Backend, Edge, Phone, Radio, brief, is_udp, main, reply


def shows():
    edge = Edge(Backend(lambda _: reply(200, b"x" * 50_000)))
    phone = Phone()
    Radio(phone, round_trip=0.1, rate=30_000, loses=lambda packet, is_up: CONTROL and is_udp(packet))
    app = App(edge, phone=phone)
    app.do("connect")
    tiles = [app.begin("GET", f"/tiles/{number}") for number in range(60)]
    failed = [brief(end) for end in (app.end(tile, 250) for tile in tiles) if end.get("length") != 50_000]
    print(f"{len(failed)} of 60 failed", *failed[:1])
    return bool(failed)


main(shows)
