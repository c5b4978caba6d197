#!/usr/bin/env python3
"""Right: when the only edge crashes and is started again, the next write runs at the new edge.

The client sends it into the dead connection, and has to report it as unknown though it never ran.
--control stops the edge cleanly.
"""

import subprocess

from rig import CONTROL, LARKWIRE, Backend, main, need, start
from rig.radio import App, Phone, Radio, distant_edge


def shows():
    backend, phone = Backend(), Phone()
    edge = distant_edge(backend)
    Radio(phone, round_trip=0.1)
    app = App(edge, phone=phone)
    need(app.send("POST", "/first", body="1").get("status") == 200, "the first write")
    edge.stop() if CONTROL else edge.kill()
    again = start(LARKWIRE, "edge", "--config", edge.config, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    need(again.stdout.readline(), "the edge did not start again")
    print(
        end := app.send("POST", "/second", body="2"),
        "and the backend has seen",
        [request.target for request in backend.seen],
    )
    return end.get("status") != 200


main(shows)
