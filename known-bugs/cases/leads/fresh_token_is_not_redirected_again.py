#!/usr/bin/env python3
"""A payment gets a redirect that the route names, and then 401. Its retry with a fresh token gets 403 at the first URL.

--control retries at the second URL.
"""

from common import *


def shows():
    def answer(request):
        if request.target == "/pay":
            return reply(307, b"", "location: /v2")
        return reply(201 if request.headers["authorization"] == "Bearer fresh" else 401)

    edge = Edge(Backend(answer), "[[route]]\nrefused_statuses = [307, 401]")
    payment = ["--location-trusted", "-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    need(curl(edge.url + "/pay", *payment, "-H", "authorization: Bearer stale").status == 401, "no 401")
    retry = curl(edge.url + ("/v2" if CONTROL else "/pay"), *payment, "-H", "authorization: Bearer fresh")
    print("retry:", retry.text)
    return retry.status != 201


main(shows)
