#!/usr/bin/env python3
"""Edges of 0.1.0 and of this release share a ledger. The same request, byte for byte, goes to one and then the
other, with one header that names nobody. --control leaves that header out."""

from common import *


def shows():
    backend = Backend(lambda request: reply(201, b"paid"))
    old, new = Edge(backend, binary=os.environ["LARKWIRE_RELEASED"]), Edge(backend)
    bad = False
    for header in (
        ["x-app-version: 7"]
        if CONTROL
        else [
            "x-user-timezone: Europe/Berlin",
            "x-user-language: de",
            "x-request-uuid: 1234",
            "x-correlation-guid: 1234",
            "x-account-type: personal",
            "x-login-method: google",
            "x-app-version: 7",
        ]
    ):
        for way, edges in [("old, new", (old, new)), ("new, old", (new, old))]:
            flags = ["-d", "10 EUR", "-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer ann", "-H", header]
            first, again = (curl(edge.url + "/pay", *flags) for edge in edges)
            need(first.status == 201, first.text)
            print(f"{header:32} {way}: {again.status} {again.verdict}")
            bad |= again.verdict != "replayed"
    return bad


main(shows)
