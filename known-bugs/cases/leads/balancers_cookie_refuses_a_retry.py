#!/usr/bin/env python3
"""A retry has gained the cookie of a Citrix load balancer, and gets 403.

--control lists it in `ignored_cookies`.
"""

from common import *


def shows():
    edge = Edge(till()[0], "[[route]]\n" + 'ignored_cookies = ["NSC_wt_bqj"]' * CONTROL)
    payment = [edge.url + "/pay", "-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann", "-d", "cents=1"]
    need(curl(*payment).status == 201, "it did not run")
    print("retry:", (retry := curl(*payment, "-H", "cookie: NSC_wt_bqj=ffffffff09")).text)
    return retry.status != 201


main(shows)
