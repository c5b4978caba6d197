#!/usr/bin/env python3
"""A tunnel or a new address costs no request, and nor does a take-over (docs/concepts/guarantees.md).

A write waits for its answer while its edge is taken over. Then the system reports three new addresses within a tunnel of 6 s.
--control leaves out the take-over.
"""

import subprocess
import threading
import time

from rig import CONTROL, LARKWIRE, Backend, main, need, reply, start
from rig.radio import App, Phone, Radio, brief, distant_edge


def shows():
    has_arrived, tunnel = threading.Event(), threading.Event()
    edge = distant_edge(Backend(lambda it: (it.method == "POST" and (has_arrived.set() or time.sleep(8))) or reply()))
    phone = Phone()
    radio = Radio(phone, loses=lambda packet, is_up: tunnel.is_set())
    app = App(edge, phone=phone)
    app.send("GET", "/")
    time.sleep(1)
    write = app.begin("POST", "/rides", body="x")
    need(has_arrived.wait(10), "the write did not arrive")
    if not CONTROL:
        new_edge = start(
            LARKWIRE,
            "edge",
            "--config",
            edge.config,
            "--take-over",
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        need(new_edge.stdout.readline(), "the new edge did not start")
    time.sleep(2)
    tunnel.set()
    for pause in 0.3, 5, 1:
        radio.new_address()
        app.do("network_changed")
        time.sleep(pause)
    tunnel.clear()
    end = app.end(write)
    print(brief(end))
    return end.get("status") != 200


main(shows)
