#!/usr/bin/env python3
"""A backend redirects a payment to /session, and from there back to its first URL. It loops, and never runs.

--control redirects from /session to another path.
"""

from common import *


def shows():
    visits, charges = [], []

    def answer(request):
        visits.append(request.target)
        if visits == ["/pay"]:
            return reply(308, b"", "location: /session")
        if request.target == "/session":
            return reply(308, b"", f"location: {'/paid' if CONTROL else '/pay'}")
        charges.append(request.target)
        return reply(201)

    edge = Edge(Backend(answer), "[[route]]\nrefused_statuses = [308]")
    flags = ["-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann", "-d", "cents=1250"]
    print(curl(edge.url + "/pay", "--location-trusted", "--max-redirs", 30, *flags).text, f"; {len(charges)} charge(s)")
    need("/session" in visits, "the first redirect was not followed")
    return len(charges) != 1


main(shows)
