#!/usr/bin/env python3
"""An OkHttp interceptor sends the app's keyless write in another form, and then the write itself. Both run.

--control sends them in the other order, and the second is refused.
"""

from common import *
from jvm import okhttp


def shows():
    backend, charges = till()
    okhttp(Edge(backend), "other form first")
    need(charges, "nothing ran")
    print(len(charges), "charge(s)")
    return len(charges) > 1


main(shows)
