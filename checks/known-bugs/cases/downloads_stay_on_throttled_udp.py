#!/usr/bin/env python3
"""The client uses TCP while UDP is throttled.

The app names no edge. The network lets 200 kbit/s of UDP down, and any amount of TCP. An app asks for 60 tiles of 20 KB,
which take 50 s over UDP. They must come within 25 s. --control names the edge.
"""

import time

from rig import CONTROL, Backend, main, need, reply
from rig.radio import App, Phone, Radio, distant_edge, is_udp


def shows():
    backend = Backend(lambda request: reply(200, b"x" * 20_000))
    edge = distant_edge(backend, routes="[[route]]\nrefused_statuses = [401]")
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
    app = App(*[edge] * CONTROL, phone=phone)
    for n in range(60):
        app.begin("GET", f"{edge.url}/tiles/{n}")
    time.sleep(25)
    ends = [end for end in list(app.ends.values()) if "error" not in end]
    need(ends, "no tile came")
    print(len(ends), "of 60 tiles, over", {end["version"] for end in ends})
    return len(ends) < 60


main(shows)
