#!/usr/bin/env python3
"""Right: "A copy of a ledger runs no key that its original may run."

A PostgreSQL server's disk is cloned to a second site, where the same name leads to the clone. Both run, each with an edge.
A client pays at one site, and retries at the other. --control gives the clone a name of its own.
"""

import os

from kits.recorded import Server, with_names
from rig import CONTROL, FOLDER, Edge, key, ledger, main, need, port, till


def shows():
    original, number, backend, name = Server("original"), port(), till(), key()
    with_names({"ledger.test": "127.0.0.2"})
    ledger("init", store=(url := original.start(number, "127.0.0.2").replace("127.0.0.2", "ledger.test")))
    first = Edge(backend, ledger=url)
    need(first.pay().status == 201, "a first payment")
    original.stop()
    Server("clone", original).start(number, "127.0.0.3")
    original.start(number, "127.0.0.2")
    with_names({"ledger.test": "127.0.0.3", "clone.test": "127.0.0.3"})
    os.environ["LARKWIRE_WITNESS"] = str(FOLDER / "second-site")
    second = Edge(backend, ledger=url.replace("ledger.test", "clone.test") if CONTROL else url)
    print("at the original:", first.pay(name).text, "\nat the clone:", second.pay(name).text)
    print("charges:", charges := sum(it.headers["idempotency-key"] == name for it in backend.seen))
    return charges > 1


main(shows)
