#!/usr/bin/env python3
"""docs/ledger.md: "A restored dump gives that 412 to earlier handles that had not run".

An edge starts while shard 1 is down, and gives out handles. The shard returns, and is dumped and restored. The handles are
resumed at the original and at the copy. --control keeps the shard up.
"""

from moves import *


def shows() -> bool:
    backend, server, spare = Backend(), Postgres(), Postgres().database()
    stores = [Postgres().database(), server.database()]
    ledger(stores, "init")
    edge = Edge(backend, stores).pays()
    edge.stop()
    if not CONTROL:
        server.ctl("stop")
    need(edge.start(), "an edge")
    time.sleep(1)
    names = [key() for _ in range(20)]
    backend.before = lambda _: (401,)
    for call in [in_background(lambda it=it: resume(edge, it, "-H", f"idempotency-key: {it}")) for it in names]:
        print(call.result())
    backend.before = lambda _: None
    print(pathlib.Path(f"{names[0]}.handle").read_bytes())
    if not CONTROL:
        server.ctl("start")
    time.sleep(3)
    copy(stores[1], spare)
    other = Edge(backend, [stores[0], spare]).pays()
    for name in names:
        print(resume(edge, name), resume(other, name))
    return ran_twice(backend)


main(shows)
