#!/usr/bin/env python3
"""Someone with no credentials sends keyed requests to paths that do not exist under a settling route. The backend gives
404 and then a void. No such path will ever have a success, so each stays in doubt for good, and is asked about for good.

--control sends them to the real path, where the backend refuses them with 422.
"""

from kits.payments import SETTLING, Till, later
from rig import CONTROL, Edge, main, need, reply, until


class Routed(Till):
    def handle(self, request):
        if request.target not in ("/pay", "/settle"):
            return reply(404, b"no such page")
        return super().handle(request) if request.body or request.target == "/settle" else reply(422, b"no fare")


def shows():
    edge = Edge(till := Routed(), SETTLING)
    need(edge.pay().status == 201, "a first payment")
    paths = ["/pay" if CONTROL else f"/pay/typo{number}" for number in range(10)]
    answers = [later(lambda path: edge.pay(login="", path=path, body=""), path) for path in paths]
    print({(it.result().status, it.result().verdict) for it in answers})
    is_settled = until(lambda: not edge.doubts(), 20, 1)
    print("doubts:", len(edge.doubts()), "requests at the backend:", len(till.seen))
    return not is_settled


main(shows)
