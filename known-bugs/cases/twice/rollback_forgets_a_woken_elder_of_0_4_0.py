#!/usr/bin/env python3
"""F1378. A write that an earlier edge finishes after a take-over leaves no old body in the cache.

An edge of 0.4.0 with a payment under way is taken over, and paused past its `drain_timeout`. It wakes, and another of 0.4.0
takes over from its heir and reads the ride. The first then ends the payment. With --control the third edge is of this build.
"""

import signal

from common import *

DRAIN = 30


def read(edge: Edge) -> str:
    url = f"https://127.0.0.1:{edge.port}/ride"
    return run("curl", "-fsS", "--cacert", "ca.pem", "-H", "host: localhost", url).stdout


def shows() -> bool:
    backend, arrived, go, ride = Backend(), threading.Event(), threading.Event(), key()
    lines = b"cache-control: public, max-age=600\r\n"
    backend.on_get = lambda: (200, lines, b"paid" if backend.charges[ride] else b"unpaid")
    routes = PLAIN + "cache = true\nhead_timeout = '5m'\n"
    edge = Edge(backend, [FOLDER / "ledger.db"], os.environ["LARKWIRE_0_4_0"], routes).pays()

    def logged(words: str, times: int = 1) -> None:
        wait_until(lambda: edge.log.read_text().count(words) >= times, words)

    def hold(_: object) -> None:
        arrived.set()
        go.wait()

    backend.before = hold
    in_background(lambda: edge.pay(ride, path="/ride"))
    need(arrived.wait(60), "the payment arrives")
    edge.binary = NEW
    second = edge.launch("--take-over")
    logged("another edge has taken over")
    edge.process.send_signal(signal.SIGSTOP)
    time.sleep(DRAIN + 12)
    logged("goes on without it")
    edge.process.send_signal(signal.SIGCONT)
    time.sleep(6)
    edge.binary = NEW if CONTROL else os.environ["LARKWIRE_0_4_0"]
    edge.launch("--take-over")
    logged("another edge has taken over", 2)
    second.wait(60)
    need(read(edge) == "unpaid" and edge.process.poll() is None, "the first edge is still at work")
    go.set()
    need(edge.process.wait(60) == 0 and backend.charges[ride] == 1, "the first edge pays and exits")
    time.sleep(2)
    print("after the payment the ride is", body := read(edge))
    return body != "paid"


main(shows)
