#!/usr/bin/env python3
"""A payment that followed a 307 runs again when it is retried, if the redirect led to another host or to a route with `user`.

The backend redirects /v1/pay for a while (307 is temporary), and never acts when it does. The client is `curl -L`, and sends
the same command twice: same URL, key, token and body. The control redirects to another path of the same route.
"""

import base64
import json
import subprocess
import time

from common import *


def token():
    """Writes keys.json, and gives a token that its key has signed."""
    b64 = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    run = lambda *words, **more: subprocess.run(words, cwd=FOLDER, check=True, capture_output=True, **more).stdout
    run("openssl", "genrsa", "-out", "jwt.key", "2048")
    modulus = bytes.fromhex(run("openssl", "rsa", "-in", "jwt.key", "-noout", "-modulus").decode().split("=")[1])
    (FOLDER / "keys.json").write_text(json.dumps({"keys": [{"kty": "RSA", "n": b64(modulus), "e": "AQAB"}]}))
    text = ".".join(
        b64(json.dumps(it).encode()) for it in [{"alg": "RS256"}, {"sub": "ann", "exp": int(time.time()) + 3600}]
    )
    return text + "." + b64(run("openssl", "dgst", "-sha256", "-sign", "jwt.key", input=text.encode()))


def shows():
    state, charges = {}, []

    def answer(request):
        if request.target == "/v1/pay" and state["to"]:
            return reply(307, b"", f"location: {state['to']}")
        charges.append(request.headers["idempotency-key"])
        return reply(201, b"charge %d" % len(charges))

    bearer = f"authorization: Bearer {token()}"
    edge = Edge(Backend(answer), '[[route]]\n[[route]]\npath = "/v2"\nuser = { jwks = "keys.json" }')
    first, showed = f"https://api.test:{edge.port}/v1/pay", False
    targets = {"another host": f"https://api2.test:{edge.port}/standby/pay", "a route with `user`": "/v2/pay"}
    for name, to in ({"the same route": "/standby/pay"} if CONTROL else targets).items():
        value, state["to"] = key(), to
        who = ["-H", f"idempotency-key: {value}", "-H", bearer]
        pay = lambda: curl(first, "--location-trusted", *who, "-d", '{"cents":1250}')  # noqa: B023
        print(f"redirect to {name}")
        print("  first: ", (ran := pay()).text)
        need(ran.status == 201 and charges.count(value) == 1, "the first attempt did not run")
        print("  status:", curl(first, "-X", "OPTIONS", "-H", "larkwire-query: status", *who).text)
        state["to"] = None
        print("  retry: ", pay().text)
        print(f"  the backend charged it {charges.count(value)} time(s)")
        showed |= charges.count(value) > 1
    return showed


main(shows)
