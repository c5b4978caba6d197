#!/usr/bin/env python3
"""A sound handler answers 404 for a trip that does not exist, before its insert. The edge now calls that `unavailable`.
So a call never gives the app its 404, and the entry stays at the head of its outbox for good, with all behind it.

--control has the handler answer 422.
"""

from kits.payments import SETTLING, Till
from rig import CA, CONTROL, LARKWIRE, Edge, command, key, main, need, reply, request


class Trips(Till):
    def handle(self, request):
        return reply(422 if CONTROL else 404, b"no such trip") if request.body == b"gone" else super().handle(request)


def shows():
    edge = Edge(till := Trips(), SETTLING)
    need(edge.pay(host="api.test").status == 201, "a first payment")
    for body in ("gone", "trip 9"):
        need(command(LARKWIRE, "outbox", "add", "outbox", "https://api.test/pay", "-d", body).code == 0, "an entry")
    for _ in range(2):
        sent = command(LARKWIRE, "outbox", "send", "outbox", "--ca", CA, "--edge", edge.address, "--timeout", 10)
        print("outbox send:", sent.text)
    forwards = sum(it.body == b"gone" for it in till.seen)
    print("forwards of the refused entry:", forwards, "charges:", till.charges)
    flags = ["--edge", edge.address, "--timeout", 10, "-d", "gone", "-H", f"idempotency-key: {key()}"]
    print("a call:", request("https://api.test/pay", *flags).text)
    return b"trip 9" not in till.charges


main(shows)
