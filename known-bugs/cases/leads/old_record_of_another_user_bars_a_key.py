#!/usr/bin/env python3
"""Ann pays with the key 17 at 0.2.0. After the migration, Bob gets 403 for his own 17 on a per-user host.

--control gives Bob the key 18.
"""

from common import *


def shows():
    def pay(edge, user, number):
        return curl(edge.url + "/pay", "-H", user, "-H", f"idempotency-key: {number}", "-d", "cents=1250")

    ann, bob = (bearer(sub=user) for user in ("ann", "bob"))
    backend, route = till()[0], '[[route]]\nuser = { jwks = "keys.json" }'
    old = Edge(backend, route, binary=os.environ["LARKWIRE_0_2_0"])
    need((first := pay(old, ann, 17)).status == 201, first.body)
    stop(old)
    need(
        (done := command(LARKWIRE, "ledger", "migrate", "--per-user", "localhost=sub", "--ledger", old.ledger)).code
        == 0,
        done.error,
    )
    route += "\nrefused_statuses = []"
    print("Bob:", (answer := pay(Edge(backend, route), bob, 18 if CONTROL else 17)).text)
    return answer.status != 201


main(shows)
