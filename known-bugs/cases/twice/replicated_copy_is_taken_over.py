#!/usr/bin/env python3
"""docs/operations.md: the new edge "exits with 1 if it has another ledger or a copy".

Two edges of 0.4.0 pay on PostgreSQL. A second server follows it by logical replication, as for a new major version.
One edge is taken over by one that names this copy. Then a payment runs at each edge.
--control disables the subscription first. --new-elder has this release throughout. Rig: twice/common.py, unchanged.
"""

from common import *

OLD = NEW if "--new-elder" in sys.argv else os.environ["LARKWIRE_0_4_0"]


def shows() -> bool:
    backend, server, other = Backend(), Postgres(), Postgres()
    server.sql("ALTER SYSTEM SET wal_level = logical")
    server.ctl("restart")
    real, copy = server.database(), other.database()
    source, sink = (url.replace("//larkwire@", "//postgres@") for url in (real, copy))
    ledger([real], "init", binary=OLD)
    edge, neighbour = (Edge(backend, [real], OLD).pays() for _ in range(2))
    run("pg_dump", "--schema=larkwire", "--schema-only", "--file=schema.sql", real)
    run("psql", copy, "--set=ON_ERROR_STOP=1", "--file=schema.sql")
    tables = run("psql", real, "-Atc", "SELECT tablename FROM pg_tables WHERE schemaname = 'larkwire'").stdout.split()
    for url in (real, copy):
        run("psql", url, "-c", ";".join(f"ALTER TABLE larkwire.{it} REPLICA IDENTITY FULL" for it in tables))
    run("psql", source, "-c", "CREATE PUBLICATION move FOR ALL TABLES")
    run("psql", sink, "-c", f"CREATE SUBSCRIPTION move CONNECTION '{source}' PUBLICATION move")
    behind = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    wait_until(lambda: run("psql", sink, "-Atc", behind).text == "0", "the copy has caught up")
    if CONTROL:
        run("psql", sink, "-c", "ALTER SUBSCRIPTION move DISABLE")
    time.sleep(2)
    edge.binary, edge.stores = NEW, [copy]
    heir = edge.launch("--take-over")
    wait_until(lambda: heir.poll() is not None or edge.process.poll() is not None, "one of the edges exits")
    print(edge.log.read_text()[-500:], "exit codes of the old and new edge:", edge.process.poll(), heir.poll())
    three_payments(edge, "ride")
    three_payments(neighbour, "ride")
    return ran_twice(backend)


main(shows)
