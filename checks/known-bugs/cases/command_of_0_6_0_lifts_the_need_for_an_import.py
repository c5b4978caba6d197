#!/usr/bin/env python3
"""Right: `--accept-loss` refuses while a host has had no import, whichever release ran the steps before it.

Step 3's `ledger scope` is run with 0.6.0 ($LARKWIRE_0_6_0). With --control it is run with the new program.
"""

import os

from kits.tools import BACK_UP, RESTORE, operate
from rig import CONTROL, LARKWIRE, Edge, key, ledger, main, need, run, till


def shows() -> bool:
    edge = Edge(backend := till())
    need(edge.pay().status == 201, "an earlier payment")
    run("bash", "-c", BACK_UP)
    need(edge.pay(name := key()).status == 201, "the payment")
    edge.stop()
    run("bash", "-c", RESTORE)
    ledger("identity", "--change")
    program = LARKWIRE if CONTROL else os.environ["LARKWIRE_0_6_0"]
    run(program, "ledger", "scope", "--per-user", "users.test=sub", "--ledger", "ledger.db")
    edge = Edge(backend)
    operate("identity", "--accept-loss")
    print("retry:", edge.pay(name).text)
    return len(backend.seen) > 2


main(shows)
