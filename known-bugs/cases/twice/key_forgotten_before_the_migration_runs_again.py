#!/usr/bin/env python3
"""A third party's key that has expired does not run again, also if it expired before the migration.

It is paid at an edge of 0.2.0, expires there, and is sent again after the upgrade. --control lets it expire after the upgrade.
"""

import time

from common import CONTROL, FOLDER, V2, Backend, Edge, key, ledger, main, need, ran_twice


def shows():
    backend, stores, name = Backend(), [FOLDER / "ledger.db"], key()
    old = Edge(backend, stores, V2, top='key_retention = "6s"')
    need(old.pay(name).status == 201, "the first payment")
    time.sleep(0 if CONTROL else 12)
    old.stop()
    ledger(stores, "migrate")
    new = Edge(backend, stores, top='key_retention = "6s"')
    time.sleep(12 if CONTROL else 0)
    print("a status query:", new.ask(name), "\nthe retry:", new.pay(name))
    return ran_twice(backend)


main(shows)
