#!/usr/bin/env python3
"""/pay is redirected to /v2/pay, which gets a cookie that /pay does not. The same curl command, repeated, gets 403.

--control gives the cookie to both.
"""

from common import *


def shows():
    def answer(request):
        return reply(307, b"", "location: /v2/pay") if request.target == "/pay" else reply(201)

    edge, jar = Edge(Backend(answer), "[[route]]\nrefused_statuses = [307]"), FOLDER / "jar"
    jar.write_text(f"localhost\tFALSE\t{'/' if CONTROL else '/v2'}\tTRUE\t0\tcheckout\tb\n")
    flags = ["-L", "-b", jar, "-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann", "-d", "cents=1250"]
    need(curl(edge.url + "/pay", *flags).status == 201, "the payment did not run")
    print("again:", (again := curl(edge.url + "/pay", *flags)).text)
    return again.verdict != "replayed"


main(shows)
