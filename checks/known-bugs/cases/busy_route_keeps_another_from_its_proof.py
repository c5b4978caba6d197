#!/usr/bin/env python3
"""One route has riders' names in its paths, and its operator has allowed its voids, as the manual says. Its payments use
up the edge's 256 new proofs of the minute. Another route's handler then succeeds, gets no proof, and its void is not believed.

--control sends the first route's payments to one path.
"""

from kits.payments import SETTLING, Till, later
from rig import CONTROL, Edge, key, ledger, main, need, until


class Dying(Till):
    doomed = set()  # noqa: RUF012

    def handle(self, request):
        name = request.headers["idempotency-key"]
        return self.doomed.remove(name) if name in self.doomed else super().handle(request)


def shows():
    edge = Edge(till := Dying(), f'{SETTLING}path = "/riders"\n{SETTLING}path = "/pay"')
    ledger("voids", "--allow", "/riders")
    paths = ["/riders/ann/tip" if CONTROL else f"/riders/ann{number}/tip" for number in range(300)]
    need(all(it.result().status == 201 for it in [later(lambda at: edge.pay(path=at), at) for at in paths]), "tips")
    need(all(edge.pay().status == 201 for _ in range(3)), "successes of the other handler")
    till.doomed.add(name := key())
    has_run = until(lambda: edge.pay(name).status == 201, 20, 1)
    print("it ran:", has_run, "doubts:", len(edge.doubts()))
    return not has_run


main(shows)
