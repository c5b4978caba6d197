#!/usr/bin/env python3
"""Ann's payment gets a redirect that the route names as not run. Bob sends the same key and request, and gets Ann's `location`.

--control does not name the redirect.
"""

from common import *


def shows():
    backend = Backend(lambda it: reply(307, b"", "location: /pay/" + it.headers["authorization"].split()[1]))
    edge = Edge(backend, "[[route]]\n" + "refused_statuses = [307]" * (not CONTROL))
    payment = [edge.url + "/pay", "-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    need(curl(*payment, "-H", "authorization: Bearer ann").status == 307, "no redirect")
    print("bob:", (bobs := curl(*payment, "-H", "authorization: Bearer bob")).text, bobs.headers.get("location"))
    return bobs.headers.get("location") == "/pay/ann"


main(shows)
