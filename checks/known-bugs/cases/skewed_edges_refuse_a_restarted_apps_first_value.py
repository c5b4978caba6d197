#!/usr/bin/env python3
"""Right: "A newer latest value has a greater number ... as long as the servers' clocks do not go back".

No clock goes back, but one edge's is 60 s ahead. An app reports there, restarts, and reports at the other edge.
The backend compares the numbers, and refuses that first report, although it is the newest. --control has both clocks right.
"""

import os
import time
from pathlib import Path

from rig import CONTROL, Backend, Edge, main, need, reply
from rig.radio import App

stored = [0]


def answer(request):
    if (number := int(request.headers["larkwire-order"])) < stored[-1]:
        return reply(409, b"", f"larkwire-order: {stored[-1]}")
    stored.append(number)
    return reply()


def shows():
    backend, library = (
        Backend(answer),
        need(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None), "faketime"),
    )
    right = Edge(backend)
    os.environ.update(LD_PRELOAD=str(library), FAKETIME="+0" if CONTROL else "+60", FAKETIME_DONT_FAKE_MONOTONIC="1")
    ahead = Edge(backend, ledger="other.db")
    del os.environ["LD_PRELOAD"]
    need(App(ahead).send("PUT", "/position", latest="position", body="old").get("status") == 200, "the first value")
    time.sleep(1)
    status = App(right).send("PUT", "/position", latest="position", body="new").get("status")
    print("the first value after the restart:", status)
    return status != 200


main(shows)
