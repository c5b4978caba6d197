#!/usr/bin/env python3
"""One app's uploads all arrive, although their receiver reads only two at a time.

First 60 videos go through an edge's route with `streaming`, and then 150 photos to a `larkwire::Server`. Both have
default settings. In the control, the receivers read all uploads at once. With `--tcp` the videos go over HTTP/2.
"""

import sys
import threading
import time

import rig
from kits.core import Asker, Mirror
from rig import radio


class Store(rig.Backend):
    """As one that writes uploads through a pool of two connections."""

    turns = threading.Semaphore(1000 if rig.CONTROL else 2)

    def read_body(self, stream, headers):
        with self.turns:
            time.sleep(0.15)
            return str(len(super().read_body(stream, headers)))


def fails(what, app, numbers):
    ends = lambda: [app.ends[number] for number in numbers if number in app.ends]
    failures = lambda: [end.get("error") or end["status"] for end in ends() if end.get("status") != 200]
    rig.until(lambda: len(ends()) == len(numbers) or failures(), 100)
    answered = [end["took"] for end in ends() if end.get("status") == 200 and end["took"] < 24]
    print(
        f"{what}: {len(answered)} of {len(numbers)} answered, the last at {max(answered, default=0):.1f} s.",
        *failures()[:1],
    )
    app.process.kill()
    return len(ends()) < len(numbers) or bool(failures())


def shows():
    edge, over_tcp = rig.Edge(Store(), "[[route]]\nstreaming = true"), "--tcp" in sys.argv
    if over_tcp:
        chain = "add table inet t; add chain inet t c { type filter hook input priority 0; }"
        rig.run("nft", f"{chain}; add rule inet t c udp dport {edge.port} drop")
    app = radio.App(edge, tcp=over_tcp)
    rig.need(app.send("GET", "/")["status"] == 200, "the edge does not answer")
    video = {"pieces": [125, 64000, 0], "declared": 8_000_000, "timeout": 25}
    at_edge = fails("edge", app, [app.begin("POST", f"/videos/{n}", **video) for n in range(60)])

    app = Asker(Mirror())
    fields = [["late", "20"]] + ([] if rig.CONTROL else [["in-turn", "1"]])
    photo = {"method": "POST", "size": 300_000, "fields": fields, "timeout": 25}
    return fails("larkwire::Server", app, [app.begin(f"/photos/{n}", **photo) for n in range(150)]) or at_edge


rig.main(shows)
