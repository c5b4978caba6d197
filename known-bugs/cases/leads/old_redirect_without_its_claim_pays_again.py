#!/usr/bin/env python3
"""0.2.0 redirects a payment to another host, where it runs. After a restart with another claim, a retry runs at the first.

--control keeps the former claim in the token.
"""

from common import *


def shows():
    charges, ann = [], bearer(sub="ann", uid="17")

    def answer(request):
        if request.target == "/pay" and not charges:
            return reply(307, b"", f"location: https://api2.test:{old.port}/v2/pay")
        charges.append(request.target)
        return reply(201)

    backend, route = Backend(answer), '[[route]]\nuser = {{ jwks = "keys.json", claim = "{}" }}'.format
    payment = ["--location-trusted", "-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    old = Edge(backend, route("sub"), binary=os.environ["LARKWIRE_0_2_0"])
    need(curl(f"https://api.test:{old.port}/pay", "-H", ann, *payment).status == 201, "it did not run")
    stop(old)
    new = Edge(backend, route("uid"))
    later = ann if CONTROL else bearer(uid="17")
    print("retry:", curl(f"https://api.test:{new.port}/pay", "-H", later, *payment).text)
    return len(charges) > 1


main(shows)
