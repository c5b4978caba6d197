#!/usr/bin/env python3
"""Payments go to an HTTP/2 backend that takes connections and has failed its probe, and are left in doubt.

The pool's only backend is frozen (SIGSTOP).  Once the edge has logged that it left the pool, three new payments are sent.
They should be refused as not processed.  --control reaches the same backend over HTTP/1.1.  --tls uses h2:// in place of h2c://."""

import sys
from concurrent.futures import ThreadPoolExecutor

from lib import *


def test():
    b = backend("0", PORT + 4)
    url = (
        f"http://127.0.0.1:{PORT + 4}"
        if CONTROL
        else f"h2://127.0.0.1:{PORT + 7}"
        if "--tls" in sys.argv
        else f"h2c://127.0.0.1:{PORT + 6}"
    )
    trust = 'ca="cert.pem"' if url.startswith("h2:") else ""
    edge(
        "edge",
        PORT,
        f'[pool.api]\nbackends=["{url}"]\nhealth_path="/health"\n{trust}\n[[route]]\nrequire_key=true\nhead_timeout="5s"',
    )
    assert request([PORT], "/pay", "-d", "1", "--keyed")[0] == 0
    b.send_signal(signal.SIGSTOP)
    wait_for(lambda: "left its pool" in log("edge"))
    print(next(l for l in log("edge").splitlines() if "left its pool" in l))
    time.sleep(1)
    with ThreadPoolExecutor() as pool:
        for code, text in pool.map(
            lambda n: request([PORT], "/pay", "-d", "1", "--keyed", "--timeout", 12, op=f"late{n}"), range(3)
        ):
            print("exit", code, text[:140])
    time.sleep(0.5)
    print("in doubt:", len(doubts()))
    return doubts()


main(test)
