#!/usr/bin/env python3
"""After 3 to 10 s of quiet, a write with no key waits one round trip, in case the edge has restarted (docs/client.md).

An app is suspended with an event stream open. Its edge crashes and comes back, and 15 s later the app wakes and sends a
POST. The POST must run. --control has no stream open.
"""

import signal
import time

from common import CONTROL, EVENT_STREAM, App, Backend, Edge, Phone, Radio, brief, event, main, need, reply


def shows():
    runs = []

    def answer(request):
        runs.append(request.target)
        if request.target != "/ride":
            return reply()
        request.peer.sendall(EVENT_STREAM)
        while True:
            request.peer.sendall(event(b"on the way"))
            time.sleep(0.2)

    edge = Edge(Backend(answer))
    phone = Phone()
    Radio(phone, round_trip=0.3)
    app = App(edge, phone=phone)
    need(app.send("GET", "/home").get("version") == "HTTP/3.0", "the first read failed")
    if not CONTROL:
        app.begin("GET", "/ride")
    time.sleep(5)
    app.process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    edge.kill()
    edge.start()
    time.sleep(15)
    app.process.send_signal(signal.SIGCONT)
    time.sleep(0.03)
    end = app.send("POST", "/rating", body="5")
    print(brief(end), runs)
    return end.get("outcome") == "OutcomeUnknown"


main(shows)
