#!/usr/bin/env python3
"""docs/payments.md: "A handle runs for one user only". This is the check that ab3b037a took out of scopes.rs.

A guest pays with the app's own key. A second handle for that purchase gets its receipt by a status query, and is then resumed
under another login. If the query is refused, the guest resumes it, as the manual says.
--control gets the receipt by resuming. --old plays 0.4.0. Rig: twice/common.py, unchanged.
"""

from common import *

BINARY = os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else NEW


def shows():
    guest, member = tokens("guest", "member")
    backend, stores = Backend(), [FOLDER / "ledger.db"]
    edge = Edge(backend, stores, BINARY, routes=WITH_USER)
    ledger(stores, "scope", "--per-user", "localhost=sub", binary=BINARY)
    wait_until(lambda: edge.pay(key(), token=guest).status == 201, "the edge pays")
    pay = lambda token, *more: phone(edge, "ride", "-H", "idempotency-key: order-1", *more, token=token)
    pay("a-token-that-the-edge-refuses", "--handle", "handle")
    need(os.path.exists("handle") and pay(guest).status == 201, "a stored handle, and a payment")
    print("as the guest:", told := pay(guest, "--handle", "handle", *([] if CONTROL else ["--status"])))
    if "taken" in str(told):
        print("resumed as the guest:", told := pay(guest, "--handle", "handle"))
    need(told.status == 201, "the receipt")
    print("as the member:", pay(member, "--handle", "handle"))
    return ran_twice(backend)


main(shows)
