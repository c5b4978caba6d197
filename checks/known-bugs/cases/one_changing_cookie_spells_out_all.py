#!/usr/bin/env python3
"""With compact blocks at 5% loss, nearly identical headers shrink to under 10%.

The `cookie` line has 850 bytes that never change, and the expiry of a monitoring session, which moves with the clock.
In the control the app sends each cookie on a line of its own, which the edge joins into the same line.
"""

import base64
import os
import statistics
import time

import rig
from kits.core import Asker, Link

LENGTHS = {"session": 400, "csrftoken": 44, "consent": 240, "clearance": 120}


def shows():
    backend = rig.Backend()
    app = Asker(Link(rig.Edge(backend).port, round_trip=0.12, loss=0.05))
    text = lambda length: base64.urlsafe_b64encode(os.urandom(length)).decode()[:length]
    kept = [f"{name}={text(length)}" for name, length in LENGTHS.items()]
    others = [["user-agent", "Larkspur/7.42.1 (iOS 18.2.1)"], ["x-attestation", text(500)]]
    numbers = []
    for number in range(200):
        cookies = [*kept, f"_dd_s=rum=0&expire={int(time.time() * 1000) + 900_000}"]
        lines = [["cookie", line] for line in (cookies if rig.CONTROL else ["; ".join(cookies)])]
        numbers.append(app.begin(f"/rides/{number}", fields=others + lines))
        time.sleep(0.05)
    block, raw = map(statistics.median, zip(*(app.end(number)["size"] for number in numbers), strict=True))
    rig.need(backend.seen[-1].headers["cookie"].startswith("; ".join(kept)), "the backend got other cookies")
    print(f"the median request's headers take {block:.0f} of {raw:.0f} bytes: {block / raw:.1%}")
    return block >= raw / 10


rig.main(shows)
