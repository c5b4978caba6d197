#!/usr/bin/env python3
"""On a route with `user`, the edge takes tokens that RFC 7515, 7517 and 7519 rule out, and the payment runs.

--control sends each one's well-formed twin, which must get 401.
"""

from common import *
from tokens import Issuer


def shows():
    signer, cipher, stranger = Issuer("1", use="sig", alg="RS256"), Issuer("2", use="enc", alg="RSA-OAEP"), Issuer("3")
    signer.publish(cipher)
    backend, charges = till()
    edge = Edge(backend, '[[route]]\nrequire_key = true\nuser = { jwks = "keys.json" }')
    pay = lambda token: curl(edge.url + "/pay", "-H", token, "-H", f"idempotency-key: {key()}", "-d", "cents=1250")
    ann, later = '"sub":"ann"', int(time.time()) + 1800
    need(pay(signer.bearer(ann)).status == 201, "a good token was refused")
    tokens = (
        {
            "signed by a key that is not listed": stranger.bearer(ann),
            "nbf in 30 minutes, as a number": signer.bearer(f'{ann},"nbf":{later}'),
        }
        if CONTROL
        else {
            "signed by the key with use=enc, alg=RSA-OAEP": cipher.bearer(ann),
            "nbf in 30 minutes, as a string": signer.bearer(f'{ann},"nbf":"{later}"'),
            "an unknown extension in crit": signer.bearer(ann, crit=["only-for"], **{"only-for": "reading"}),
        }
    )
    for name, token in tokens.items():
        print(f"{name}: {pay(token).text}")
    return len(charges) > 1


main(shows)
