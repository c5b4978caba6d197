#!/usr/bin/env python3
"""After 3 to 10 s of quiet, a write with no key waits one round trip, in case the edge has restarted (docs/client.md).

An app rests for 15 s, while its edge crashes and comes back. It then sends a GET, and a POST 10 ms later, as a screen
that opens does. The POST must run. --control sends the POST alone.
"""

import time

from common import CONTROL, App, Backend, Edge, Phone, Radio, brief, main, need, reply


def shows():
    runs = []
    edge = Edge(Backend(lambda request: runs.append(request.target) or reply()))
    phone = Phone()
    Radio(phone, round_trip=0.2)
    app = App(edge, phone=phone)
    need(app.send("GET", "/home").get("version") == "HTTP/3.0", "the first read failed")
    time.sleep(5)
    edge.kill()
    edge.start()
    time.sleep(10)
    if not CONTROL:
        app.begin("GET", "/rides")
        time.sleep(0.01)
    end = app.send("POST", "/rating", body="5")
    print(brief(end), runs)
    return end.get("outcome") == "OutcomeUnknown"


main(shows)
