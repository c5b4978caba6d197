#!/usr/bin/env python3
"""The manual says that "a long random name" in a path is an ID, so that one success proves the handler. Some are not
taken so: those with letters alone, and few changes of case. A payment at such a path whose backend
dies before its insert stays in doubt, since that path will have no other success.

--control uses UUIDs.
"""

from kits.payments import SETTLING, Till, later
from rig import CONTROL, Edge, key, main, need

# Random letters that look like words.
IDS = ["oksanulberatimoPavel", "hkwetropalniDuxemsab"]


class Dying(Till):
    doomed = set()  # noqa: RUF012

    def handle(self, request):
        return self.doomed.remove(request.target) if request.target in self.doomed else super().handle(request)


def shows():
    edge = Edge(till := Dying(), SETTLING)
    for ride in (7, key(), "ride_3MtwBwLkdIw7ix28a3tqPa", "bGyWlRnXcSuMqZdOwEeT"):
        need(edge.pay(path=f"/rides/{ride}/pay").status == 201, "earlier payments")

    def purchase(ride):
        till.doomed.add(path := f"/rides/{ride}/pay")
        name = key()
        return ride, [(it.status, it.verdict) for it in [edge.pay(name, path=path) for _ in range(3)]]

    ends = [it.result() for it in [later(purchase, key() if CONTROL else ride) for ride in IDS]]
    print(*ends, f"doubts: {len(edge.doubts())}", sep="\n")
    return any(answers[-1][0] != 201 for _, answers in ends)


main(shows)
