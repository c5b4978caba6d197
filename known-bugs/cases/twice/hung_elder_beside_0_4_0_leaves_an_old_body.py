#!/usr/bin/env python3
"""A write removes its URI from the cache of each edge that shares the port.

An edge with a payment under way is taken over, and paused until its heir goes on without it. The heir caches the ride as unpaid.
The old edge wakes, ends the payment and exits. First the old edge is of 0.4.0, then the heir. --control has no edge of 0.4.0.
"""

import signal

from common import *

OLD = NEW if CONTROL else os.environ["LARKWIRE_0_4_0"]


def read(edge, *more) -> str:
    url = f"https://127.0.0.1:{edge.port}/ride"
    return run("curl", "-fsS", "--cacert", "ca.pem", "-H", "host: localhost", *more, url).stdout


def is_stale(elder, heir) -> bool:
    backend, arrived, go, ride = Backend(), threading.Event(), threading.Event(), key()
    backend.on_get = lambda: (
        200,
        b"cache-control: public, max-age=600\r\n",
        b"paid" if backend.charges[ride] else b"unpaid",
    )
    edge = Edge(backend, [FOLDER / f"{ride}.db"], elder, routes=PLAIN + "cache = true\nhead_timeout = '5m'\n").pays()
    logged = lambda words: wait_until(lambda: words in edge.log.read_text(), words)

    def hold(_):
        arrived.set()
        go.wait()

    backend.before = hold
    call = in_background(lambda: edge.pay(ride, path="/ride"))
    need(arrived.wait(60), "the payment arrives")
    edge.binary = heir
    edge.launch("--take-over")
    logged("another edge has taken over")
    edge.process.send_signal(signal.SIGSTOP)
    logged("goes on without it")
    need(read(edge) == "unpaid", "the heir reads the ride")
    need(elder != NEW or "; hit" in read(edge, "-i"), "the heir caches the ride")
    edge.process.send_signal(signal.SIGCONT)
    logged("has gone on without it")
    go.set()
    need(edge.process.wait(60) == 0, "the old edge exits")
    print("the payer got", call.result().status, "and the ride is then", body := read(edge))
    # Last, since a retry at the heir would itself remove the old body.
    need(edge.pay(ride, path="/ride").status == 201 and backend.charges[ride] == 1, "the receipt")
    return body != "paid"


main(lambda: is_stale(OLD, NEW) | is_stale(NEW, OLD))
