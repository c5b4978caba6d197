#!/usr/bin/env python3
"""A handle runs for one user only (docs/payments.md).

On a per-user host, a second handle for a paid order gets its receipt from an edge of 0.4.0. That edge is upgraded. The handle
is then resumed under another login, and charged again. --control has the new edge throughout.
"""

from rig import *


def shows():
    guest, member = tokens("guest-81", "member-7")
    backend = Backend()
    edge = Edge(backend, ["ledger.db"], NEW if CONTROL else os.environ["LARKWIRE_0_4_0"], routes=WITH_USER)
    ledger(["ledger.db"], "scope", "--per-user", "localhost=sub")
    payment = ([edge.port], "-d", "ride 5", "-H", f"idempotency-key: {key()}", "--handle", "handle")
    need(phone(*payment[:-2], token=guest).status == 201, "the first handle did not pay")
    paid = phone(*payment, token=guest)
    need(paid.status == 201, paid.gist)
    edge.stop()
    edge.binary = NEW
    edge.start()
    status = phone(*payment, "--status", token=member)
    again = phone(*payment, token=member)
    print(f"first: {paid.gist}\nstatus: {status.gist}\nresumed: {again.gist}\ncharges: {dict(backend.charges)}")
    return backend.charges["ride 5"] > 1


main(shows)
