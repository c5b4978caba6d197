#!/usr/bin/env python3
"""An OkHttp interceptor gives a payment its key, and then builds a REPEATABLE token request from it. That uses up the key.

--control has the app set the key.
"""

from common import *
from jvm import okhttp


def shows():
    seen = []
    okhttp(Edge(Backend(lambda it: seen.append(it.target) or reply())), "key and then token")
    need(seen, "nothing ran")
    return "/pay" not in seen


main(shows)
