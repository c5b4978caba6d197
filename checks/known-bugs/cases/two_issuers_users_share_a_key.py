#!/usr/bin/env python3
"""Rider 17 and driver 17 have tokens of two issuers. On a per-user host, the driver gets 403 for the rider's key.

--control makes the driver number 18.
"""

import base64
import json
import time

from rig import CONTROL, FOLDER, Edge, ledger, main, need, run, till


def encoded(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def login(**claims):
    parts = [{"alg": "RS256"}, {**claims, "exp": int(time.time()) + 3600}]
    signed = ".".join(encoded(json.dumps(part).encode()) for part in parts)
    return f"Bearer {signed}." + encoded(run("openssl", "dgst", "-sha256", "-sign", "jwt.key", input=signed.encode()))


def shows():
    run("openssl", "genrsa", "-out", "jwt.key", "2048")
    modulus = bytes.fromhex(run("openssl", "rsa", "-in", "jwt.key", "-noout", "-modulus").decode().split("=")[1])
    (FOLDER / "keys.json").write_text(json.dumps({"keys": [{"kty": "RSA", "n": encoded(modulus), "e": "AQAB"}]}))
    rider, driver = login(iss="riders", sub="17"), login(iss="drivers", sub="18" if CONTROL else "17")
    ledger("init", "--per-user", "localhost=sub")
    edge = Edge(till(), '[[route]]\nuser = { jwks = "keys.json", any_audience = true }')
    need((fare := edge.pay("1", login=rider, path="/riders/pay")).status == 201, fare.text)
    print("the driver:", (payout := edge.pay("1", login=driver, path="/drivers/payout")).text)
    return payout.status != 201


main(shows)
