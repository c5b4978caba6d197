#!/usr/bin/env python3
"""A backend that can only look payments up answers 404 once it no longer has a row. A retry of a payment whose response
only that backend held should then get `completed`. It gets `running` at every try instead.

--control has the backend answer with a void.
"""

from kits.payments import SETTLING, Till
from rig import CONTROL, Edge, key, main, need, reply


class Lookups(Till):
    def handle(self, request):
        is_unknown = request.target == "/settle" and request.headers["larkwire-payment"] not in self.table.payments
        return reply(404) if is_unknown and not CONTROL else super().handle(request)


def shows():
    edge, name = Edge(till := Lookups(breaks=lambda _: True), SETTLING), key()
    need(edge.pay(name).status == 201 and edge.pay(name).verdict == "replayed", "a result that came from settling")
    till.table.payments.clear()
    print(*(verdicts := [edge.pay(name).verdict for _ in range(3)]))
    return "completed" not in verdicts


main(shows)
