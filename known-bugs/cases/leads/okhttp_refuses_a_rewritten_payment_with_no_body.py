#!/usr/bin/env python3
"""A payment has a key and no body, and an OkHttp interceptor puts the user's ID into its path. It is refused.

--control gives it a body.
"""

from common import *
from jvm import okhttp


def shows():
    backend, charges = till()
    okhttp(Edge(backend), "user in the path")
    return not charges


main(shows)
