#!/usr/bin/env python3
"""The client uses TCP while UDP is throttled (C6).

The edge is $LARKWIRE_0_4_0. The network lets 200 kbit/s of UDP down, and any amount of TCP. An app asks for 60 tiles of 20 KB,
which take 50 s over UDP. They must come within 25 s. --control uses the new edge.
"""

import os
import time

from common import CONTROL, LARKWIRE, App, Backend, Edge, Phone, Radio, is_udp, main, need, reply


def shows():
    binary = LARKWIRE if CONTROL else os.environ["LARKWIRE_0_4_0"]
    backend = Backend(lambda request: reply(200, b"x" * 20_000))
    edge = Edge(backend, routes="[[route]]\nrefused_statuses = [401]", binary=binary)
    tokens, filled = 20_000, time.monotonic()

    def polices(packet, is_up):
        nonlocal tokens, filled
        if is_up or not is_udp(packet):
            return False
        now = time.monotonic()
        tokens, filled = min(20_000, tokens + (now - filled) * 25_000), now
        if tokens < len(packet):
            return True
        tokens -= len(packet)
        return False

    phone = Phone()
    Radio(phone, loses=polices)
    app = App(edge, phone=phone)
    for n in range(60):
        app.begin("GET", f"/tiles/{n}")
    time.sleep(25)
    ends = [end for end in list(app.ends.values()) if "error" not in end]
    need(ends, "no tile came")
    print(len(ends), "of 60 tiles, over", {end["version"] for end in ends})
    return len(ends) < 60


main(shows)
