#!/usr/bin/env python3
"""A handler charges and answers 401. An OkHttp interceptor then sends the write with another path and body, and it runs.

--control answers 500, and the second is refused.
"""

from common import *
from jvm import okhttp


def shows():
    charges = []

    def answer(request):
        charges.append(request.target)
        return reply(201 if charges[1:] else 500 if CONTROL else 401)

    okhttp(Edge(Backend(answer)), "other form second")
    need(charges, "nothing ran")
    print("charged at", charges)
    return len(charges) > 1


main(shows)
