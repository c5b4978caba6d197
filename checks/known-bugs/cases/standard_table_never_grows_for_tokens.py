#!/usr/bin/env python3
"""With standard blocks, headers that never change and fit in the edge's table of 16 KiB shrink to under 10%.

A phone pans over screens of 30 tiles at 5% loss, with three tokens of 1,450 bytes. The control has tokens of 900.
"""

import base64
import os
import statistics
import time

import rig
from kits.core import Asker, Link


def shows():
    edge = rig.Edge(rig.Backend(), top="[http3]\nstandard = true")
    app, length = Asker(Link(edge.port, round_trip=0.12, loss=0.05)), 900 if rig.CONTROL else 1450
    names = ["authorization", "x-id-token", "x-firebase-appcheck"]
    fields = [[name, base64.urlsafe_b64encode(os.urandom(length)).decode()[:length]] for name in names]
    fields += [["user-agent", "Larkspur/7.42.1 (iOS 18.2.1)"], ["accept-language", "en-GB, de-DE;q=0.9"]]
    ends = []
    for x in range(15):
        pan = [app.begin(f"/tiles/15/{x}/{y}", fields=fields) for y in range(30)]
        ends += map(app.end, pan)
        time.sleep(0.3)
    block, raw = map(statistics.median, zip(*(end["size"] for end in ends), strict=True))
    print(f"the median request's headers take {block:.0f} of {raw:.0f} bytes: {block / raw:.1%}")
    return block >= raw / 10


rig.main(shows)
