#!/usr/bin/env python3
"""Right: an outbox entry is sent only for the account that stored it.

An outbox is sent with the token of Bob, who has signed in since. Nothing stops that on a route with no `user`, whose
backend checks tokens itself. Nor does a route with `user` stop an entry of format 1. --control uses the owners' tokens.
"""

import shutil

from kits.recorded import login, outbox_add, outbox_send, publish_key
from rig import CHECKOUT, CONTROL, HOSTS, Edge, certify, main, need, till


def with_no_user():
    edge = Edge(backend := till())
    outbox_add("https://api.test/trips/9/end", "--account", "ann")
    outbox_send(edge, "--account", "ann", "-H", f"authorization: Bearer {'ann' if CONTROL else 'bob'}")
    return [request.headers["authorization"].split()[1] for request in backend.seen]


def of_format_1():
    publish_key()
    route = '[[route]]\nuser = { jwks = "keys.json", header = "x-user", audience = "rides" }'
    edge = Edge(backend := till(), route, ledger="other.db")
    shutil.rmtree("outbox")
    shutil.copytree(CHECKOUT / "crates/cli/tests/stored/outbox-1", "outbox")
    outbox_send(edge, "--account", "Zoë", "-H", f"authorization: {login('zoe' if CONTROL else 'bob', aud='rides')}")
    return [request.headers["x-user"] for request in backend.seen]


def shows():
    certify([*HOSTS, "api.larkspur.example"])
    anns, zoes = with_no_user(), of_format_1()
    print(f"Ann's entry was paid as {anns}, and Zoë's as {zoes}")
    need(anns and zoes or not CONTROL, "the owners' tokens do not pay")
    return "bob" in anns + zoes


main(shows)
