#!/usr/bin/env python3
"""After 3 to 10 s of quiet, a write with no key waits one round trip, in case the edge has restarted (docs/client.md).

UDP is blocked. An idle app is in a tunnel for 15 s, in which its edge's machine is rebooted, so that no FIN reaches it.
The POST that it sends afterwards must run. --control does the same over HTTP/3.
"""

import time

from common import CONTROL, App, Backend, Edge, Phone, Radio, brief, is_udp, main, need, reply


def shows():
    runs, forgotten = [], set()
    edge = Edge(Backend(lambda request: runs.append(request.target) or reply()))

    def before(packet, is_up):
        if is_up and not is_udp(packet):
            forgotten.add(packet[20:22])
        return is_udp(packet) and not CONTROL

    def after(packet, is_up):
        if is_udp(packet):
            return not CONTROL
        # A kernel that has been rebooted sends nothing on its old connections but a reset.
        return not is_up and packet[22:24] in forgotten and not packet[33] & 0x04

    phone = Phone()
    radio = Radio(phone, loses=before)
    app = App(edge, phone=phone)
    need(app.send("GET", "/home").get("status") == 200, "the first read failed")
    time.sleep(5)
    radio.loses = lambda packet, is_up: True
    edge.kill()
    edge.start()
    time.sleep(15)
    radio.loses = after
    end = app.send("POST", "/rating", body="5")
    print(brief(end), runs)
    return end.get("outcome") == "OutcomeUnknown"


main(shows)
