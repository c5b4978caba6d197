#!/usr/bin/env python3
"""On a route with `user`, tokens are refreshed between attempts, so the route ignores `authorization` and knows callers by the
app's key. Two users each pay under their own key "order-1". --control gives them different keys."""

from common import *


def shows():
    tokens = {user: bearer(sub=user) for user in ["ann", "bob"]}
    users, charged = {token: user for user, token in tokens.items()}, []

    def answer(request):
        charged.append(users["authorization: " + request.headers["authorization"]])
        return reply(201, f"receipt of {charged[-1]}".encode())

    backend, rules = Backend(answer), '[[route]]\nuser = { jwks = "keys.json" }\ncredential_headers = ["x-api-key"]'
    edge = Edge(backend, rules + '\nignored_headers = ["authorization"]')
    for user in ["ann", "bob"]:
        got = curl(
            edge.url + "/pay",
            "-d",
            "10 EUR",
            "-H",
            f"idempotency-key: order-1{user * CONTROL}",
            "-H",
            tokens[user],
            "-H",
            "x-api-key: the-apps-key-0123456789",
        )
        print(user, got.text)
    print("charged:", charged)
    need("ann" in charged, "the first did not run")
    return charged != ["ann", "bob"]


main(shows)
