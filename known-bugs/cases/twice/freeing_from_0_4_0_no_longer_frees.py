#!/usr/bin/env python3
"""F1478. A freed key can run (docs/doubts.md).

On a per-user host, a doubt older than the retention is freed under 0.4.0, and resumed after the upgrade. Another user has the same
order number. --control has no other user; --old does not upgrade.

It uses the rig of known-bugs/cases/twice.
"""

from common import *


def shows() -> bool:
    (ann, bob), old = tokens("ann", "bob"), os.environ["LARKWIRE_0_4_0"]
    backend, stores = Backend(), [FOLDER / "ledger.db"]
    edge = Edge(backend, stores, old, routes=WITH_USER, top='key_retention = "10s"')
    ledger(stores, "scope", "--per-user", "localhost=sub", binary=old)
    payment = (edge, "ride 5", "-H", "idempotency-key: 1", "--handle", "handle")
    backend.before = lambda _: 1 / 0  # It fails before it charges.
    need(phone(*payment, token=ann, binary=old).exit == 4, "a doubt")
    backend.before, other = lambda _: None, "2" if CONTROL else "1"
    need(edge.pay(other, token=bob).status == 201, "the other order")
    wait_until(lambda: edge.pay(other, token=bob).status == 410, "its expiry")
    (doubt,) = map(json.loads, ledger(stores, "list", "--json", binary=old).stdout.splitlines())
    whose = ("1", "--host", "localhost", "--user", "ann")
    print(ledger(stores, "resolve", *whose, "--did-not-run", "--claim", doubt["claim"], binary=old).text)
    edge.stop()
    edge.binary = old if "--old" in sys.argv else NEW
    edge.start()
    print(again := phone(*payment, token=ann, binary=old), "doubts:", doubts(stores))
    return again.status != 201


main(shows)
