#!/usr/bin/env python3
"""A user pays at 0.1.0 under `sub`. The edge restarts on this release with the claim `uid`, and the retry's token has only that.

--control keeps `sub` in the token.
"""

from common import *


def shows():
    (backend, charges), payment = till(), ["-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    first, later = bearer(sub="ann"), bearer(uid="17", **({"sub": "ann"} if CONTROL else {}))
    old = Edge(backend, '[[route]]\nuser = { jwks = "keys.json" }', binary=os.environ["LARKWIRE_RELEASED"])
    need(curl(old.url + "/pay", "-H", first, *payment).status == 201, "it did not run")
    stop(old)
    new = Edge(backend, '[[route]]\nuser = { jwks = "keys.json", claim = "uid" }')
    print("retry:", curl(new.url + "/pay", "-H", later, *payment).text)
    return len(charges) > 1


main(shows)
