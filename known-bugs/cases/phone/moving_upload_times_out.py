#!/usr/bin/env python3
"""The limit on a response's head "starts again whenever the upload advances" (`Timeouts::head`).

An app with a timeout of 5 s posts 300 kB over a steady link of 64 kbit/s, which carries it without a pause. The POST must
succeed. --control has 256 kbit/s, and posts 600 kB, which also takes longer than the timeout.
--defaults sets no timeout. It posts 6 MB, and the link falls from 20 Mbit/s to 64 kbit/s with 900 kB to go.
"""

import sys
import time

from common import CONTROL, App, Backend, Edge, Phone, Radio, brief, is_udp, main, need, reply

DEFAULTS = "--defaults" in sys.argv
SLOW = 32_000 if CONTROL else 8_000
SIZE = 6_000_000 if DEFAULTS else 600_000 if CONTROL else 300_000


def shows():
    edge = Edge(Backend(lambda _: reply()))
    sent = [(0, 0)]

    def watch(packet, is_up):
        if is_up and is_udp(packet):
            sent.append((time.monotonic(), sent[-1][1] + len(packet)))
            if sent[-1][1] > SIZE - 900_000:
                radio.rate = SLOW

    phone = Phone()
    radio = Radio(phone, round_trip=0.1, rate=2_500_000, loses=watch)
    app = App(edge, phone=phone)
    end = app.end(app.begin("POST", "/photos", size=SIZE, timeout=None if DEFAULTS else 5, stall=75), 250)
    last = [total for at, total in sent if at > end["at"] - 5]
    print(brief(end), f"{last[-1] - last[0]} bytes left in its last 5 s")
    need(end.get("status") == 200 or last[-1] - last[0] > 10_000, "the upload had stalled")
    return end.get("status") != 200


main(shows)
