#!/usr/bin/env python3
"""The handler of /checkout calls /pay, which has `user`, through the edge with the same key. That call waits for its caller.

--control gives it a key of its own.
"""

from common import *


def shows():
    token, inner = bearer(sub="ann"), []

    def pay(path, name):
        return curl(edge.url + path, "-H", token, "-H", f"idempotency-key: {name}", "-d", "cents=1250")

    def answer(request):
        if request.target == "/checkout":
            inner.append(pay("/pay", key() if CONTROL else request.headers["idempotency-key"]))
        return reply(201)

    routes = '[[route]]\n[[route]]\npath = "/pay"\nuser = { jwks = "keys.json" }\nrunning_wait = "1s"'
    edge = Edge(Backend(answer), routes)
    pay("/checkout", key())
    need(inner, "the handler did not run")
    print("inner call:", inner[0].text)
    return inner[0].status != 201


main(shows)
