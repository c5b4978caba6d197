#!/usr/bin/env python3
"""A write that is made after its edge has come back from a crash should run, or end as not processed.

An app posts once a second, and then rests for 7 s, in which its edge crashes and comes back. --control rests for 12 s.
"""

import time

from common import CONTROL, App, Backend, Edge, Phone, Radio, brief, main, need, reply


def shows():
    runs = []
    edge = Edge(Backend(lambda request: runs.append(request.target) or reply()))
    phone = Phone()
    Radio(phone)
    app = App(edge, phone=phone)
    for _ in range(3):
        time.sleep(1)
        need(app.send("POST", "/before", body="x").get("status") == 200, "a write failed before the crash")
    wakes = time.monotonic() + (12 if CONTROL else 7)
    time.sleep(4)
    edge.kill()
    edge.start()
    need(time.monotonic() < wakes, "the edge was slow to start")
    time.sleep(wakes - time.monotonic())
    end = app.send("POST", "/after", body="x")
    print(brief(end), runs)
    return end.get("outcome") == "OutcomeUnknown"


main(shows)
