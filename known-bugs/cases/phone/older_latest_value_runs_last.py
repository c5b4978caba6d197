#!/usr/bin/env python3
"""Once a newer latest value has had its success, no older one should take effect.

The backend takes 3 s to store value 1. Its edge is killed and started again meanwhile, so that value ends as unknown.
Value 2 succeeds, and must be the one that stays. --control leaves the edge alone.
"""

import threading
import time

from common import CONTROL, App, Backend, Edge, brief, main, need, reply, wait_until


def shows():
    values, has_arrived = [], threading.Event()

    def answer(request):
        if request.body == b"1":
            has_arrived.set()
            time.sleep(3)
        values.append(int(request.body))
        return reply()

    edge = Edge(Backend(answer))
    app = App(edge)
    older = app.begin("PUT", "/position", body="1", latest="position")
    need(has_arrived.wait(10), "the older value did not arrive")
    newer = app.begin("PUT", "/position", body="2", latest="position")
    if not CONTROL:
        edge.kill()
        edge.start()
    need(app.end(newer).get("status") == 200, "the newer value failed")
    wait_until(lambda: 1 in values, "the older value was not stored")
    print(brief(app.end(older)), brief(app.end(newer)), values, sep="\n")
    return values[-1] != 2


main(shows)
