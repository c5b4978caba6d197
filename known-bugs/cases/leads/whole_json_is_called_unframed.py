#!/usr/bin/env python3
"""A backend answers a payment with one whole JSON object and closes. It is gzipped, or has 70 kB.
--control has 100 plain bytes."""

import gzip

from common import *


def shows():
    def answer(request):
        body = json.dumps({"a": "x" * (70_000 if request.target == "/long" else 100)}).encode()
        rest = b"content-encoding: gzip\r\n\r\n" + gzip.compress(body) if request.target == "/gzip" else b"\r\n" + body
        request.peer.sendall(b"HTTP/1.1 200 OK\r\ncontent-type: application/json\r\nconnection: close\r\n" + rest)

    edge = Edge(Backend(answer))
    for path in ["/plain"] if CONTROL else ["/gzip", "/long"]:
        got = curl(
            edge.url + path,
            "--compressed",
            "-d",
            "1",
            "-H",
            "authorization: Bearer ann",
            "-H",
            f"idempotency-key: {key()}",
        )
        need(got.verdict != "unavailable", got.text)
        print(path, got.text[:110])
    time.sleep(0.5)
    print("doubts:", len(edge.doubts()))
    return bool(edge.doubts())


main(shows)
