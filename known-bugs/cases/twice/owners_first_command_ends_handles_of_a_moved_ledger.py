#!/usr/bin/env python3
"""docs/ledger.md: a restored dump gives 412 to *earlier* handles.

Edges have a login of their own, with all rights on the tables of 0.4.0. The ledger is upgraded, and moved as printed. A handle is
made AFTER the move. The owner then runs `ledger list`, and the edge restarts. --control leaves out `ledger list`.
"""

from moves import *


def shows() -> bool:
    backend, old, new = Backend(), Postgres(), Postgres()
    first, second = old.database(), new.database()
    for server in old, new:
        server.sql("CREATE ROLE edge LOGIN IN ROLE pg_read_all_stats, pg_signal_backend")
    ledger([first], "init", binary=os.environ["LARKWIRE_0_4_0"])
    run(
        "psql",
        first,
        "-c",
        "GRANT USAGE ON SCHEMA larkwire TO edge; GRANT ALL ON ALL TABLES IN SCHEMA larkwire TO edge",
    )
    edge = Edge(backend, [first.replace("larkwire@", "edge@")]).pays()
    ledger([first], "list")
    edge.stop()
    copy(first, second)
    old.ctl("stop")
    edge.stores = [second.replace("larkwire@", "edge@")]
    edge.start()
    unpaid(backend, edge.pays(), "ride")
    if not CONTROL:
        print(ledger([second], "list").text)
    edge.stop()
    edge.start()
    print(call := resume(edge.pays(), "ride"))
    return call.status != 201


main(shows)
