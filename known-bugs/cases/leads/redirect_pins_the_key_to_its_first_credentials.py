#!/usr/bin/env python3
"""A guest's payment (no credential that the edge knows) is redirected by a listed 307, and the target answers 429.
The client sends it again. --control sends a bearer token. With --token, the target answers 401 and the retry has a new token."""

from common import *


def shows():
    token = "--token" in sys.argv
    charged, refusals = [], [401 if token else 429]

    def answer(request):
        if request.target == "/pay":
            return reply(307, b"", "location: /pay/")
        if refusals:
            return reply(refusals.pop(), b"not now")
        charged.append(1)
        return reply(201, b"paid")

    edge = Edge(Backend(answer), "[[route]]\nrefused_statuses = [307, 308, 401, 421, 429, 431]")
    flags = ["-L", "-d", "10 EUR", "-H", f"idempotency-key: {key()}"]
    logins = (
        [["-H", f"authorization: Bearer {it}"] for it in (["a", "a"] if CONTROL else ["a", "b"])]
        if CONTROL or token
        else [[], []]
    )
    first, again = (curl(edge.url + "/pay", *flags, *login) for login in logins)
    print(first.text, again.text, f"charges: {len(charged)}", sep="\n")
    need(first.status in (401, 429), first.text)
    return not charged


main(shows)
