#!/usr/bin/env python3
"""A drain (SIGTERM) closes HTTP/2 connections whose handshake is under way with no GOAWAY, so their first POST
ends as outcome unknown, though a second edge is up all the time.

Phones (the real client, UDP blocked, 120 ms round trip) start 40 times a second, and each sends one plain POST.
One of two edges is drained and started again, five times.  --control leaves out the drains."""

import collections
import threading

from lib import *


def test():
    backend("0", PORT + 4)
    rules = f'[pool.api]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"'
    a = edge("a", PORT, rules)
    edge("b", PORT + 2, rules)
    relay(PORT + 10, PORT, 0.06)
    relay(PORT + 11, PORT + 2, 0.06)  # TCP only
    send, sent, done = phones([PORT + 10, PORT + 11]), [], threading.Event()

    def load():
        while not done.wait(0.025):
            sent.append(send(len(sent), "POST", "/rides", "{}", "stream", op=f"p{len(sent)}"))

    threading.Thread(target=load).start()
    for _ in range(5):
        time.sleep(2)
        if not CONTROL:
            a.terminate()
            a.wait()
            a = edge("a", PORT, rules)
    done.set()
    time.sleep(0.1)
    ends, ran = [f.result() for f in sent], {r["send"] for r in runs()}
    for (outcome, error, has_run), n in collections.Counter(
        (e["outcome"], e.get("error", ""), e["send"] in ran) for e in ends
    ).items():
        print(n, outcome, error, "(ran)" if has_run else "(never ran)")
    return any(e["outcome"] != "Response" for e in ends)


main(test)
