#!/usr/bin/env python3
"""Two users whose `sub` is a JSON number of 21 digits count as one, so the second one's equal key is refused.

--control writes the same subjects as strings.
"""

from common import *
from tokens import Issuer


def shows():
    (issuer := Issuer()).publish()
    backend, charges = till()
    edge = Edge(backend, '[[route]]\nrequire_key = true\nuser = { jwks = "keys.json" }')
    got = []
    for user in ("110169484474386276334", "110169484474386276335"):
        token = issuer.bearer(f'"sub":"{user}"' if CONTROL else f'"sub":{user}')
        got.append(curl(edge.url + "/pay", "-H", token, "-H", "idempotency-key: order-1", "-d", "cents=1250"))
        print(f"user {user}: {got[-1].text}")
    print(
        command(
            LARKWIRE, "ledger", "show", "order-1", "--host", "localhost", "--user", user, "--ledger", edge.ledger
        ).text
    )
    return got[0].status == 201 and (len(charges), got[1].status) != (2, 201)


main(shows)
