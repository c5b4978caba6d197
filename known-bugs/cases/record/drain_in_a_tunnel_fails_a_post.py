#!/usr/bin/env python3
"""A drain closes an HTTP/3 connection without waiting for its GOAWAY to be acknowledged.  A phone that is in
a tunnel for 2 s just then never learns of the drain, and its next plain POST ends as outcome unknown, although it never
ran, a second edge is up, and the drain had 30 s.

--control leaves out the tunnel.  --no-drain leaves out the drain."""

import collections
import sys

from lib import *


def test():
    backend("0", PORT + 4)
    rules = f'[pool.api]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"'
    a = edge("a", PORT, rules)
    edge("b", PORT + 2, rules)
    for i in range(2):
        start(
            f"link{i}",
            [
                LW,
                "link",
                "--workers=1",
                f"--listen=127.0.0.1:{PORT + 10 + i}",
                f"--to=127.0.0.1:{PORT + 2 * i}",
                "--link=clean",
            ]
            + ([] if CONTROL else ["--outage=3000:2000"]),
        )
    time.sleep(0.5)
    send, began = phones([PORT + 10, PORT + 11]), time.time()
    at = lambda t: time.sleep(max(0, began + t - time.time()))
    assert all(f.result()["outcome"] == "Response" for f in [send(n, "GET", "/ride") for n in range(40)])
    at(3.3)
    if "--no-drain" not in sys.argv:
        a.terminate()
    at(3.5)
    during = [send(n, "POST", "/rides", "{}") for n in range(20)]
    if "--no-drain" not in sys.argv:
        a.wait()
        print(f"the drain took {time.time() - began - 3.3:.1f} s")
        edge("a", PORT, rules)
    at(8)
    after = [send(n, "POST", "/rides", "{}") for n in range(20, 40)]
    bad = False
    for name, sent in [("sent in the tunnel", during), ("sent 3 s after it", after)]:
        ends = [f.result() for f in sent]
        ran = {r["send"] for r in runs()}
        print(
            name,
            dict(
                collections.Counter(
                    f"{e.get('error', 'answered')} ({'ran' if e['send'] in ran else 'never ran'})" for e in ends
                )
            ),
        )
        bad |= any(e["outcome"] == "OutcomeUnknown" for e in ends)
    return bad


main(test)
