#!/usr/bin/env python3
"""A settling handler keeps 0.6.0's contract, and logs or checks the `idempotency-key` of the question against its row, as
0.6.0 always sent the payment's own. An edge dies before the handler's insert, and comes back with one more backend in
its list. It asks about a finished payment with a made-up key, gets no result, and so never believes the void.

--control has the handler ignore the key.
"""

import time

from kits.payments import SETTLING, Till, later
from rig import CONTROL, Backend, Edge, key, main, need, reply, until, wait_until


class Careful(Till):
    keys = {}  # noqa: RUF012

    def handle(self, request):
        name = request.headers["idempotency-key"]
        if self.keys.setdefault(request.headers["larkwire-payment"], name) != name and not CONTROL:
            return reply(500, b"this payment has another key")
        return super().handle(request)


def shows():
    waits, name = iter([0, 600]), key()
    till = Careful(before=lambda _: time.sleep(next(waits, 0)))
    edge = Edge(till, SETTLING)
    need(edge.pay().status == 201, "a first payment")
    later(edge.pay, name)
    wait_until(lambda: len(till.seen) == 2, "the payment at the backend")
    edge.kill()
    edge = Edge(f'{till.url}", "{Backend(till.handle).url}', SETTLING)
    need(edge.pay().status == 201, "the handler's next success")
    until(lambda: edge.pay(name).status == 201, 20, 1)
    print("retry:", (retry := edge.pay(name)).text, "\ndoubts:", len(edge.doubts()))
    return retry.status != 201


main(shows)
