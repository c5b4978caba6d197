#!/usr/bin/env python3
"""Right: once an operator has freed a doubt, "the app's next retry ... runs" (docs/runbooks/doubts.md).

An outbox entry falls into doubt without running, and the operator frees it after the retention has passed, as over a
weekend. The retention is 3 s, only to shorten the wait. --control has the default retention.
"""

import json
import time

from kits.recorded import operate, outbox_add, outbox_send
from rig import CONTROL, Backend, Edge, main, need, reply, until


def shows():
    backend = Backend(lambda _: None if len(backend.seen) == 1 else reply(201, b"receipt"))
    edge = Edge(backend, top="" if CONTROL else 'key_retention = "3s"')
    outbox_add("https://api.test/trips/9/end")
    need(outbox_send(edge).code == 4, "a doubt")
    time.sleep(12)
    doubt = json.loads(need(until(edge.doubts, 10), "a doubt")[0])
    need(operate("resolve", doubt["key"], "--did-not-run", "--claim", doubt["claim"]), "the freeing")
    outbox_send(edge)
    print("runs:", len(backend.seen) - 1)
    return len(backend.seen) == 1


main(shows)
