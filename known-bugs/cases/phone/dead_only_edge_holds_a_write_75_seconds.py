#!/usr/bin/env python3
"""If a server crashes, every unfinished request is reported as unknown, never left hanging (the brief).

The only edge is killed while it runs a POST. 0.3.0 promised to tell the app within 30 s, at default settings.
--control sets a silence limit of 10 s.
"""

import threading
import time

from common import CONTROL, App, Backend, Edge, Phone, Radio, brief, main, need


def shows():
    has_arrived = threading.Event()
    edge = Edge(Backend(lambda _: has_arrived.set() or time.sleep(200)))
    phone = Phone()
    Radio(phone)
    app = App(edge, phone=phone, silence_limit=10 if CONTROL else None)
    write = app.begin("POST", "/rides", body="x")
    need(has_arrived.wait(10), "the write did not arrive")
    edge.kill()
    end = app.end(write)
    print(brief(end))
    return end["took"] > 32


main(shows)
