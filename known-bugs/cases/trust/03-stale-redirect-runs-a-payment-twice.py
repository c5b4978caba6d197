#!/usr/bin/env python3
"""The edge notes only a payment's first redirect, and answers later retries with it.

The backend never acts when it redirects. Attempt 1 is sent to api2.test, which answers 429. Attempt 2 is sent to /v2/pay
of the first host, and is charged. For attempt 3 the edge itself gives the first redirect, and api2.test charges again.
--control leaves out attempt 1. --same-host keeps both targets on one host, where the retry ends in a false 422.
"""

import re
import sys

from common import *


def shows():
    state, charges, asked = {"busy": True}, [], []

    def answer(request):
        if request.target == "/pay":
            asked.append(state["to"])
            return reply(307, b"", f"location: {state['to']}")
        if state["busy"]:
            return reply(429, b"busy")
        charges.append(request.headers["host"] + request.target)
        return reply(201, b"charge %d" % len(charges))

    edge = Edge(Backend(answer), "[[route]]\nrequire_key = true")
    url = f"https://api.test:{edge.port}"
    payment = [
        url + "/pay",
        "-L",
        "-H",
        "x-api-key: anns-secret",
        "-H",
        f"idempotency-key: {key()}",
        "-d",
        "cents=1250",
    ]
    state["to"] = url + "/spare/pay" if "--same-host" in sys.argv else f"https://api2.test:{edge.port}/v2/pay"
    if not CONTROL:
        print("attempt 1:", (first := curl(*payment)).text)
        need(first.status == 429, "no 429")
    state.update(busy=False, to=url + "/v2/pay")
    print("attempt 2:", (paid := curl(*payment)).text)
    need(paid.status == 201, "no 201")
    before = len(asked)
    print("attempt 3:", (retry := curl(*payment)).text)
    print(
        "it was sent to",
        re.findall(rb"location: (\S+)", retry.out),
        "and the backend was asked",
        len(asked) - before,
        "times",
    )
    print("charges:", charges)
    return len(charges) != 1 or retry.body != paid.body


main(shows)
