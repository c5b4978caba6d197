#!/usr/bin/env python3
"""A client with an edge asks for a host that the edge's certificate does not name. The edge gets the request, and its answer is taken.

--control has the client check that host's name.
"""

from common import *


def shows():
    backend, seen = till()
    flags = ["--edge", f"127.0.0.1:{Edge(backend).port}", *["--server-name", "other.test"] * CONTROL]
    print(ask("https://other.test/account", *flags).text)
    return bool(seen)


main(shows)
