#!/usr/bin/env python3
"""A request for a foreign host is refused, and must leave the app's other requests alone.

An app on its second connection has a long poll open, and asks for a host that the certificate does not name. A tunnel of 4 s
follows. The backend hands each poll the next message of a queue. --control asks for no foreign host.
"""

import time

from rig import CONTROL, Backend, main, need, reply
from rig.radio import App, Phone, Radio, brief, distant_edge


def shows():
    polls = []

    def answer(request):
        if request.target != "/poll":
            return reply()
        polls.append(message := b"message %d" % (len(polls) + 1))
        time.sleep(8)
        return reply(200, message)

    edge = distant_edge(Backend(answer), routes="[[route]]\nrefused_statuses = [401]")
    phone = Phone()
    radio = Radio(phone)
    app = App(edge, phone=phone)
    app.send("GET", "/home"), app.do("close")
    need(app.send("GET", "/home").get("status") == 200, "a read failed")
    poll = app.begin("GET", "/poll")
    time.sleep(1)
    if not CONTROL:
        need(app.send("GET", "https://other.test/").get("outcome") == "NotProcessed", "the host was not refused")
    radio.loses = lambda packet, is_up: True
    time.sleep(4)
    radio.loses = lambda packet, is_up: False
    print(brief(app.end(poll)), polls)
    return len(polls) > 1


main(shows)
