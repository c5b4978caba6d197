#!/usr/bin/env python3
"""wal_level=logical, an ordinary role, one synchronous standby with a slot, and another program that writes 200 rows a second
to the same server. The standby's answers come 1.5 s late. Payments run and get 409.
--control: wal_level=replica."""

from plain import *


def case():
    p, _, relay, url = setup("replica" if CONTROL else "logical")
    backend = Backend()
    edge = Edge(backend, [url])
    (p.home / "w.sql").write_text("SET synchronous_commit=local; INSERT INTO other VALUES ('x');")
    start(
        [
            p.bin / "pgbench",
            "-h127.0.0.1",
            "-p",
            p.port,
            "-Upostgres",
            "-n",
            "-R200",
            "-T300",
            "-f",
            p.home / "w.sql",
            "postgres",
        ],
        DIR / "bench.log",
    )
    relay.delay = 0.03
    measure(edge, 4, "lag 30 ms:")
    relay.delay = 1.5
    return set(measure(edge, 20, "lag 1.5 s:")) != {"201"}


main(case)
