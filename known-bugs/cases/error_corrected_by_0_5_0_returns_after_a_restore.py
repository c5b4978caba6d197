#!/usr/bin/env python3
"""Before the migration, a new edge stores a decline. The command of 0.5.0 frees it, and the retry pays. A backup from
before that is then restored, and the key is answered with the decline.

--control has an edge of 0.5.0 store the decline. It needs $LARKWIRE_0_5_0.
"""

import json
import os

import rig
from rig import CONTROL, LARKWIRE, Backend, Edge, key, ledger, main, need, reply, run


def shows():
    released, name = os.environ["LARKWIRE_0_5_0"], key()
    backend = Backend(lambda _: reply(402 if len(backend.seen) == 1 else 201))
    rig.LARKWIRE = released
    ledger("init")
    rig.LARKWIRE = released if CONTROL else LARKWIRE
    edge = Edge(backend)
    need(edge.pay(name).status == 402, "the payment was not declined")
    run("sqlite3", "ledger.db", ".timeout 60000", "VACUUM INTO 'backup.db'")

    rig.LARKWIRE = released
    claim = json.loads(ledger("show", name, "--host", "localhost", "--json"))["claim"]
    ledger("resolve", name, "--host", "localhost", "--did-not-run", "--claim", claim)
    need(edge.pay(name).status == 201, "the retry did not pay")
    edge.stop()

    rig.LARKWIRE = LARKWIRE
    run("sqlite3", "ledger.db", ".restore backup.db")
    ledger("identity", "--change")
    print((answer := Edge(backend).pay(name)).text)
    return answer.status == 402


main(shows)
