#!/usr/bin/env python3
"""The operator mistypes a route's name in `voids --allow`, while no route is barred. The command exits with 0, and the route
that was named by mistake loses its need for proofs, with no way to take that back.

--control has the route barred first.
"""

from kits.payments import SETTLING
from rig import CONTROL, LARKWIRE, Edge, command, ledger, main, till, wait_until


def shows():
    edge = Edge(till(), SETTLING + 'host = "api.test"\npath = "/pay"')
    if CONTROL:
        edge.pay(host="api.test")
        wait_until(lambda: "barred: 1" in ledger("voids"), "a bar")
    done = command(LARKWIRE, "ledger", "voids", "--allow", "/pay", "--ledger", "ledger.db")
    print(done.code, done.body, done.error)
    return done.code == 0


main(shows)
