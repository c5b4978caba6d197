#!/usr/bin/env python3
"""A connection begins with ordinary requests. Then each has the same 76 short fields, which fit the table, at 5% loss.

--control sends them from the first request.
"""

import base64
import statistics

from lib import *


def test():
    node("b", "http.createServer((q, s) => s.end('ok')).listen(PORT, '127.0.0.1');", PORT + 4)
    edge("e", PORT, f'[pool.p]\nbackends=["http://127.0.0.1:{PORT + 4}"]\n[[route]]\npath="/"')
    route = [f"--listen=127.0.0.1:{PORT + 2}", f"--to=127.0.0.1:{PORT}"]
    start("link", [LW, "link", *route, "--rtt-ms=60", "--loss-percent=5"])
    time.sleep(0.5)
    send, sizes = phones([PORT + 2]), []
    fields = [(f"x-tag-{i}", base64.urlsafe_b64encode(os.urandom(9)).decode()) for i in range(76)]
    for turn in range(60):
        headers = fields if CONTROL or turn > 1 else []
        sent = [send(5 * phone, "GET", "/v1/ride", headers=headers) for phone in range(4) for _ in range(10)]
        sizes += [it.result()["compression"] for it in sent]
    median = statistics.median(sizes[len(sizes) // 2 :])
    print(f"median of the last {len(sizes) // 2} requests: {median:.1%} of raw")
    return median >= 0.1


main(test)
