#!/usr/bin/env python3
"""After a restore and `ledger identity --change`, Larkwire's client runs a lost key of the app's own again. curl is refused.

The client puts today's stamp on a key that it has not drawn, and the stamp lifts the `may_be_lost` refusal.
--control takes the backup after the payment, so that nothing is lost.
"""

import sqlite3

from common import *


def shows():
    backend, charges = till()
    edge, value = Edge(backend, "[[route]]\nrequire_key = true"), key()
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
    print("retry, curl:             ", curl(*payment).text)
    print("retry, Larkwire's client:", ask(*payment).text)
    print(f"{len(charges)} charge(s)")
    return len(charges) > 1


main(shows)
