#!/usr/bin/env python3
"""0.2.0 redirects a payment to another host, where it runs. After the upgrade, a status query at the first host says `absent`.

--control has this release redirect it.
"""

from common import *


def shows():
    def answer(request):
        moved = reply(307, b"", f"location: https://api2.test:{edge.port}/v2/pay")
        return moved if request.target == "/pay" else reply(201)

    backend, name = Backend(answer), ["-H", f"idempotency-key: {key()}"]
    routes = "[[route]]\nrefused_statuses = [307]"
    edge = Edge(backend, routes, binary=None if CONTROL else os.environ["LARKWIRE_0_2_0"])
    need(curl(f"https://api.test:{edge.port}/pay", "-L", *name, "-d", "cents=1250").status == 201, "it did not run")
    stop(edge)
    url = f"https://api.test:{Edge(backend, routes).port}/pay"
    print((status := curl(url, *name, "-X", "OPTIONS", "-H", "larkwire-query: status")).text)
    return status.verdict == "absent"


main(shows)
