#!/usr/bin/env python3
"""Ride updates come on event streams that have been quiet for 23 s.  The link is out for 8 s, and each stream gets its next event meanwhile.
--control: the phones await the same answers as ordinary slow responses."""

from lib import *


def test():
    backend(0, PORT + 4)
    edge("e", PORT, f'[pool.p]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"')
    change, send, ends = path(PORT + 2, PORT), phones([PORT + 2]), []
    how = lambda ms: (
        {"delay": ms} if CONTROL else {"type": "text/event-stream", "mode": "chunk", "pieces": 2, "gap": ms}
    )
    streams = [send(p, "GET", "/updates", **how(23200 + 300 * p)) for p in range(12)]
    for f in streams:
        f.add_done_callback(lambda _: ends.append(time.time()))
    time.sleep(23)
    change(deadUp=True, deadDown=True)
    time.sleep(8)
    change(deadUp=False, deadDown=False)
    back = time.time()
    if any(f.result()["outcome"] != "Response" for f in streams):
        raise RuntimeError("a stream failed")
    time.sleep(0.1)
    late = [round(t - back, 1) for t in ends]
    print("seconds after the outage:", late)
    return max(late) > 1.7


main(test)
