#!/usr/bin/env python3
"""Right: a key runs at most once. A refusal of `--dead-edge` is sound: that edge's connection to PostgreSQL is still open.

An edge is paused just as it has written a payment. A relay stands in for its machine's buffers. The backend has no
record, so the operator frees the key from another container, and a retry pays at another edge. Then the first wakes.
--control runs the command among the edge's own processes, where it refuses.
"""

import json
import signal
import threading

from kits.recorded import later
from rig import CONTROL, LARKWIRE, Backend, Edge, command, curl, key, ledger, main, need, reply, till, until
from rig.postgres import database

CONTAINER = [] if CONTROL else ["unshare", "--pid", "--fork", "--mount-proc"]


def shows():
    ledger("init", store=(store := database()))
    backend, name, wakes = till(), key(), threading.Event()

    def hold(request):
        one.process.send_signal(signal.SIGSTOP)
        wakes.wait()
        return curl(backend.url, "-H", f"idempotency-key: {name}", "-d", request.body.decode()) and reply(201)

    one, other = Edge(Backend(hold), ledger=store), Edge(backend, ledger=store)
    later(one.pay, name)
    doubt = json.loads(need(until(other.doubts, 30, 0.3), "a doubt")[0])
    words = ["resolve", name, "--did-not-run", "--claim", doubt["claim"], "--dead-edge", doubt["edge"]]
    print("resolve:", command(*CONTAINER, LARKWIRE, "ledger", *words, "--ledger", store).text)
    print("the retry:", other.pay(name).text)
    wakes.set()
    one.process.send_signal(signal.SIGCONT)
    until(lambda: len(backend.seen) > 1, 5)
    print("charges:", len(backend.seen))
    return len(backend.seen) > 1


main(shows)
