#!/usr/bin/env python3
"""A backend chooses its handler by a header of its own. The new version keeps rows, and the old one does not. The new one's
success is taken for the old one's proof, so the old one's first payment, which charges and breaks, is charged again.

--control puts the version in the path.
"""

from kits.payments import SETTLING, Till
from rig import CONTROL, Edge, key, main, need, reply


class Versions(Till):
    old = []  # noqa: RUF012

    def handle(self, request):
        if request.headers.get("x-flow") != "1":
            return super().handle(request)
        self.old.append(request.body)
        return None if len(self.old) == 1 else reply(201)


def shows():
    edge, name = Edge(till := Versions(), SETTLING), key()
    need(edge.pay(None, "-H", "x-flow: 2").status == 201, "a first payment")
    for _ in range(2):
        print(edge.pay(name, "-H", "x-flow: 1", path="/v1/pay" if CONTROL else "/pay").text)
    print("charges:", len(till.old))
    return len(till.old) > 1


main(shows)
