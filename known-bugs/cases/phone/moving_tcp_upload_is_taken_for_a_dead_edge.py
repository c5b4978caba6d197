#!/usr/bin/env python3
"""A wrongly suspected edge costs no request, and limits are the same over HTTP/3 and HTTP/2 (docs/guarantees.md).

UDP is blocked. An app posts 6 MB from memory, and with 1.2 MB to go its link falls from 20 Mbit/s to 256 kbit/s. The edge
goes on acknowledging the upload, so the POST must succeed. --control does the same over HTTP/3.
"""

import time

from common import CONTROL, App, Backend, Edge, Phone, Radio, brief, is_udp, main, need, reply

SIZE = 6_000_000


def shows():
    edge = Edge(Backend(lambda _: reply()))
    sent, acknowledged = [0], {}

    def watch(packet, is_up):
        if is_udp(packet) and not CONTROL:
            return True
        if is_up:
            sent[0] += len(packet)
            if sent[0] > SIZE - 1_200_000:
                radio.rate = 32_000
        elif not is_udp(packet):
            acknowledged.setdefault((packet[22:24], packet[28:32]), time.monotonic())

    phone = Phone()
    radio = Radio(phone, round_trip=0.1, rate=2_500_000, loses=watch)
    app = App(edge, phone=phone)
    end = app.end(app.begin("POST", "/photos", size=SIZE), 250)
    advances = sum(end["at"] - 5 < at < end["at"] for at in list(acknowledged.values()))
    print(brief(end), f"TCP's acknowledgement advanced {advances} times in its last 5 s", app.do("stats")["stats"])
    need(end.get("status") == 200 or advances > 20, "the upload had stalled")
    return end.get("status") != 200


main(shows)
