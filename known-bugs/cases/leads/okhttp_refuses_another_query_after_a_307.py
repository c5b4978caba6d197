#!/usr/bin/env python3
"""A keyless POST follows a 307 and gets 402. An OkHttp interceptor retries it with another query, and that is refused.

--control has no 307.
"""

from common import *
from jvm import okhttp


def shows():
    def answer(request):
        if not CONTROL and not request.target.startswith("/v2"):
            return reply(307, b"", "location: /v2" + request.target)
        return reply(201 if "business" in request.target else 402)

    return not okhttp(Edge(Backend(answer)), "another query").startswith("201")


main(shows)
