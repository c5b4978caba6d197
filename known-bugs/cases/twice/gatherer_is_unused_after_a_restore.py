#!/usr/bin/env python3
"""G51: the manual's backups and restores work as printed, with edges up or down.

A dump is restored as printed while an edge and a gatherer run. The gatherer never lists itself again, and logs nothing.
--control leaves out the restore. --old uses 0.4.0.
"""

from moves import *


def shows() -> bool:
    binary = os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else NEW
    store, number = Postgres().database(), port()
    ledger([store], "init", binary=binary)
    start(binary, "ledger", "--ledger", store, "gather", "--listen", f"127.0.0.1:{number}")
    edge = Edge(Backend(), [store], binary=binary).pays()

    def is_gathered() -> bool:
        return bool(run("ss", "-Htn", "state", "established", f"dport = :{number}").stdout)

    wait_until(is_gathered, "a gathered edge", 15)
    if not CONTROL:
        copy(store, store)
    edge.stop()
    ledger([store], "identity", "--change", binary=binary)
    need(edge.start() and resume(edge, "ride").status == 201, "a payment")
    time.sleep(40)
    return not is_gathered()


main(shows)
