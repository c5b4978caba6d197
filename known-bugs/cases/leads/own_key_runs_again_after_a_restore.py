#!/usr/bin/env python3
"""A restore loses an app's own key. One `key_retention` after `ledger identity --change`, a new call runs it again.

Had the key expired, it would be refused for 30 days. --control takes the backup after the payment, so that nothing is lost.
"""

import sqlite3

from common import *


def shows():
    backend, charges = till()
    edge, value = Edge(backend, "[[route]]\nrequire_key = true", top='key_retention = "3s"'), key()
    payment = [
        edge.url + "/pay",
        "-H",
        f"idempotency-key: {value}",
        "-H",
        "authorization: Bearer ann",
        "-d",
        "cents=1250",
    ]

    def back_up():
        with (
            contextlib.closing(sqlite3.connect(edge.ledger)) as live,
            contextlib.closing(sqlite3.connect(FOLDER / "backup")) as copy,
        ):
            live.backup(copy)

    back_up()
    print("first, Larkwire's client:", ask(*payment).text)
    need(charges == [value], "the payment did not run")
    if CONTROL:
        back_up()
    stop(edge)
    for path in FOLDER.glob("ledger.db*"):
        path.unlink()
    shutil.copy(FOLDER / "backup", edge.ledger)
    need(command(LARKWIRE, "ledger", "identity", "--change", "--ledger", edge.ledger).code == 0, "no new identity")
    edge.start()
    time.sleep(12)
    print("retry, Larkwire's client:", ask(*payment).text)
    print(f"{len(charges)} charge(s)")
    return len(charges) > 1


main(shows)
