#!/usr/bin/env python3
"""User 1 pays at 0.1.0. After the upgrade, user 42, whose token has the claim `"ver": 1`, cannot use the same key.

--control has `"ver": 2`.
"""

from common import *


def shows():
    need("LARKWIRE_RELEASED" in os.environ, "set $LARKWIRE_RELEASED to the binary of 0.1.0")
    one, other = (bearer(sub=user, ver=2 if CONTROL else 1) for user in ("1", "42"))
    backend, route = till()[0], '[[route]]\nuser = { jwks = "keys.json" }'
    old, new = Edge(backend, route, binary=os.environ["LARKWIRE_RELEASED"]), Edge(backend, route)
    flags = ["-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    need(curl(old.url + "/pay", "-H", one, *flags).status == 201, "the first did not run")
    print("user 42:", (answer := curl(new.url + "/pay", "-H", other, *flags)).text)
    return answer.status != 201


main(shows)
