#!/usr/bin/env python3
"""A stall of 3 s, in which nothing is lost, makes each phone
complete one or more new handshakes with its only edge.  --control leaves out the stall.  --tcp blocks UDP."""

import sys
import urllib.request

from lib import *


def handshakes():
    text = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://127.0.0.1:{PORT + 1}/metrics")
        .read()
        .decode()
    )
    return int(next(l for l in text.splitlines() if l.startswith("larkwire_handshakes_total")).split()[1])


def test():
    backend("0", PORT + 4)
    edge("edge", PORT, f'[pool.api]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"')
    link = [relay(PORT + 10, PORT, 0.03)]
    if "--tcp" not in sys.argv:
        link.append(
            start(
                "link",
                [LW, "link", "--workers=1", f"--listen=127.0.0.1:{PORT + 10}", f"--to=127.0.0.1:{PORT}", "--rtt-ms=60"],
            )
        )
    time.sleep(0.5)
    send = phones([PORT + 10])
    assert all(f.result()["outcome"] == "Response" for f in [send(n, "GET", "/ride") for n in range(10)])
    time.sleep(1)
    before = handshakes()
    for p in link * (not CONTROL):
        p.send_signal(signal.SIGSTOP)
    sent = [send(n, "GET", "/ride") for n in range(10)]
    time.sleep(3)
    for p in link:
        p.send_signal(signal.SIGCONT)
    assert all(f.result()["outcome"] == "Response" for f in sent)
    time.sleep(1.5)
    more = handshakes() - before
    print(f"10 phones made {before} handshakes at first, and {more} more around the stall")
    return more


main(test)
