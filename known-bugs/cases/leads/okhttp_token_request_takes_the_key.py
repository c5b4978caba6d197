#!/usr/bin/env python3
"""An OkHttp interceptor builds a token request from a payment, and sends it first, to the same path. It uses up the key.

--control builds it afresh.
"""

from common import *
from jvm import okhttp


def shows():
    seen = []

    def answer(request):
        seen.append((request.body, request.headers.get("idempotency-key")))
        return reply(200, request.body)

    okhttp(Edge(Backend(answer)), "token first")
    need(seen, "nothing ran")
    print("the backend got", seen)
    return (b"token", "order-7-of-a-rider-named-ann") in seen


main(shows)
