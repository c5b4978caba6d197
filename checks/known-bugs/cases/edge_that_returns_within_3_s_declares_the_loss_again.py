#!/usr/bin/env python3
"""F3055's case, but the edge wakes as soon as the loss is accepted.

Right: once a lost shard is replaced and the loss accepted, third parties' new keys run.

One edge is paused throughout the steps of docs/runbooks/regions.md, and wakes after them. --control does not pause it.
"""

import os
import signal
import time
from types import SimpleNamespace

from kits.recorded import Server, metric, operate, put
from rig import CONTROL, FOLDER, Edge, ledger, main, need, port, till, wait_until
from rig.relays import TcpRelay


def shows():
    kept, lost, new, number, backend = Server("kept"), Server("lost"), Server("new"), port(), till()
    first = kept.start(port())
    ledger("init", store=(urls := f"{first} {lost.start(number)}"))
    edge = Edge(backend, ledger=urls)
    os.environ["LARKWIRE_WITNESS"] = str(FOLDER / "another-machine")
    away = Edge(backend, ledger=urls)
    del os.environ["LARKWIRE_WITNESS"]
    pays = lambda it: all(it.pay().status == 201 for _ in range(8))
    need(pays(edge) and pays(away), "the first payments")
    if not CONTROL:
        away.process.send_signal(signal.SIGSTOP)
    left = time.monotonic()
    lost.stop()
    need(operate("join", "--replace", 1, store=f"{first} {new.start(own := port())}"), "the replacement")
    TcpRelay(SimpleNamespace(port=own), number)  # The lost server's address now leads to the new one.
    for it in [edge, away][: 1 + CONTROL]:
        wait_until(lambda: metric(it, 'larkwire_ledger_shard_up{shard="1"}') == 1, "the new shard")  # noqa: B023
    put("paid.csv", "".join(it.headers["idempotency-key"] + "\n" for it in backend.seen))
    need(operate("import", "paid.csv", "--host", "localhost", store=urls), "the import")
    need(operate("identity", "--accept-loss", store=urls), "the acceptance")
    print("away for", time.monotonic() - left)
    away.process.send_signal(signal.SIGCONT)
    time.sleep(6)
    print("new keys at the edge that stayed:", statuses := [edge.pay().status for _ in range(8)])
    return 201 not in statuses


main(shows)
