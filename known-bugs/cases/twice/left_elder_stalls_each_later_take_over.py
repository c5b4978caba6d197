#!/usr/bin/env python3
"""docs/operations.md: "An old one that hangs is left behind after 10 s". A take-over fails no request.

The first edge hangs, and the second leaves it behind. Later a third takes over, with no new fault. It waits for the
hung edge all over again. --control kills the hung edge first. --old uses 0.4.0 throughout.
"""

import signal

from kit import *


def shows() -> bool:
    binary = V4 if "--old" in sys.argv else NEW
    site = Site()
    edge = cached_edge(site, binary)
    hold(edge, site, "/keeps-the-old-edge")
    heir = take_over(edge, binary)
    edge.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: "goes on without it" in edge.log.read_text(), "it is left behind")
    if CONTROL:
        edge.kill()
    time.sleep(3)
    need(ask(edge, "POST", "/a", 3)[0] == 200 and phone(edge, "x").status == 200, "the second edge serves")
    words = [
        NEW,
        "request",
        "https://localhost/tile",
        f"--edge=127.0.0.1:{edge.port}",
        "--ca",
        "ca.pem",
        "-i",
        "--timeout",
        5,
    ]
    stalled = False
    for _ in range(2):
        last, heir = heir, take_over(edge, binary)
        last.wait(30)
        write = in_background(lambda: ask(edge, "POST", "/a", 5))
        payment = in_background(lambda: phone(edge, "x"))
        print("a phone's read:", run(*words, check=False).text.splitlines()[0])
        print("a write:", write.result(), "\na payment:", payment.result())
        stalled |= write.result()[0] != 200 or payment.result().status != 200
        time.sleep(8)
    return stalled


main(shows)
