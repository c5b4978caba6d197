#!/usr/bin/env python3
"""A route with `user` took only `x-api-key` for a credential at 0.2.0. After the upgrade, an identical retry gets 403.

--control has no `user`.
"""

from common import *


def shows():
    backend, callers = till()[0], ["-H", bearer(sub="ann"), "-H", "x-api-key: k-0123456789abcdef"]
    route = '[[route]]\ncredential_headers = ["x-api-key"]\n' + 'user = { jwks = "keys.json" }\n' * (not CONTROL)
    payment = [*callers, "-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    old = Edge(backend, route, binary=os.environ["LARKWIRE_0_2_0"])
    need(curl(old.url + "/pay", *payment).status == 201, "it did not run")
    stop(old)
    new = Edge(backend, route + 'ignored_headers = ["authorization"]')
    print("retry:", (retry := curl(new.url + "/pay", *payment)).text)
    return retry.verdict != "replayed"


main(shows)
