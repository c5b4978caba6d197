#!/usr/bin/env python3
"""docs/reference/backends.md: with `split_by = "x-user-id"`, "each value of this header always gets the same pool".

The route's `user` gives `x-user-id` its value, as in the manual's example of tokens. One user's requests reach both
pools with that same value, and the user picks a pool by sending an `x-user-id` that no backend ever sees.
--control has the client send its true `x-user-id` too.
"""

from kits.gateway import Gateway, Issuer
from rig import CONTROL, Backend, curl, main, need


def shows():
    stable, canary, issuer = Backend(), Backend(), Issuer()
    edge = Gateway(f"""
        [pool.stable]
        backends = ["{stable.url}"]
        [pool.next]
        backends = ["{canary.url}"]
        [[route]]
        pool = "stable"
        split_by = "x-user-id"
        user = {{ jwks = "keys.json", any_audience = true, header = "x-user-id" }}
        canary = [{{ pool = "next", percent = 30 }}]
    """)
    if edge.is_refused:
        return False
    login = ["-H", f"authorization: Bearer {issuer.token('ann')}", *["-H", "x-user-id: ann"] * CONTROL]
    for _ in range(20):
        need(curl(edge.url + "/rides", *login).status == 200, "the token is refused")
    counts = [sum(request.headers["x-user-id"] == "ann" for request in pool.seen) for pool in (stable, canary)]
    print("requests with x-user-id: ann at the stable pool, and at the canary:", counts)
    return all(counts)


main(shows)
