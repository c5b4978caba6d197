#!/usr/bin/env python3
"""A route is barred, and the operator mistypes its name in `voids --allow`. The command exits with 0, the bar stays, and
the route that was named by mistake loses its need for proofs, with no way to take that back. 0.6.0 refused.

--control spells it right.
"""

from kits.payments import SETTLING
from rig import CONTROL, LARKWIRE, Edge, command, ledger, main, till, wait_until


def shows():
    Edge(till(), SETTLING + 'host = "api.test"\npath = "/pay"').pay(host="api.test")
    wait_until(lambda: "barred: 1" in ledger("voids"), "a bar")
    done = command(
        LARKWIRE, "ledger", "voids", "--allow", "api.test/pay" if CONTROL else "/pay", "--ledger", "ledger.db"
    )
    print(done.code, done.body, done.error)
    return done.code == 0 and "barred: 1" in ledger("voids")


main(shows)
