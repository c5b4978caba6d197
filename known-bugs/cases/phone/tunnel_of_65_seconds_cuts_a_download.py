#!/usr/bin/env python3
"""A tunnel costs no request, and an edge keeps a silent phone's requests for 80 s (docs/guarantees.md, docs/client.md).

A phone is in a tunnel for 65 s during a download of 10 MB. The download must go on. --control has a tunnel of 50 s.
"""

import time

from common import CONTROL, App, Backend, Edge, Phone, Radio, brief, main, reply, wait_until

SIZE = 10_000_000


def shows():
    edge = Edge(Backend(lambda _: reply(200, b"x" * SIZE)))
    phone = Phone()
    radio = Radio(phone, rate=2_000_000)
    app = App(edge, phone=phone)
    download = app.begin("GET", "/map", follow=True)
    wait_until(lambda: app.lengths.get(download, 0) > 500_000, "the download did not begin")
    radio.loses = lambda packet, is_up: True
    time.sleep(50 if CONTROL else 65)
    radio.loses = lambda packet, is_up: False
    end = app.end(download)
    print(brief(end))
    return "error" in end or end["length"] != SIZE


main(shows)
