#!/usr/bin/env python3
"""A handler charges and then redirects to the receipt with 307, the default of Starlette, FastAPI and Next.js.

With default settings the edge frees the key and says that the payment did not run. The client then runs it again by itself
when one answer is lost. --control redirects with 303. If $LARKWIRE_RELEASED is set, 0.1.0 is shown beside it.
"""

from common import *


def shows():
    charges, relays = [], []

    def answer(request):
        charges.append(request.headers["idempotency-key"])
        if relays and len(charges) == 1:
            max(relays, key=lambda relay: relay.heard).is_deaf = True
        return reply(303 if CONTROL else 307, b"", f"location: /receipts/{len(charges)}")

    backend, routes = Backend(answer), "[[route]]\nrequire_key = true"
    edges = [Edge(backend, routes), Edge(backend, routes)]
    payment = [edges[0].url + "/pay", "-d", "cents=1250", "--handle", FOLDER / "handle"]
    print("first: ", ask(*payment).text)
    need(len(charges) == 1, "the payment did not run")
    print("status:", (status := ask(*payment, "--status")).text)
    print("resume:", ask(*payment).text)
    print(f"a stored handle: {len(charges)} charge(s)")
    showed = len(charges) > 1 or b"absent" in status.out

    charges.clear()
    relays += map(UdpRelay, edges)
    through = ",".join(f"127.0.0.1:{relay.port}" for relay in relays)
    print(
        "call:  ",
        ask(
            "https://localhost/pay", "--edge", through, "--server-name", "localhost", "--keyed", "-d", "cents=1250"
        ).text,
    )
    need(charges, "the payment did not run")
    print(f"one call whose first answer is lost: {len(charges)} charge(s) under {len(set(charges))} key(s)")
    showed |= len(charges) > 1

    if released := os.environ.get("LARKWIRE_RELEASED"):
        charges.clear(), relays.clear()
        old, value = Edge(backend, routes, binary=released), key()
        for _ in range(2):
            curl(
                old.url + "/pay",
                "-H",
                f"idempotency-key: {value}",
                "-H",
                "authorization: Bearer ann",
                "-d",
                "cents=1250",
            )
        print(f"0.1.0, a payment and its retry: {len(charges)} charge(s)")
    return showed


main(shows)
