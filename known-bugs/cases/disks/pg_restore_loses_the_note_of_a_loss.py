#!/usr/bin/env python3
"""An edge that stays up through a `pg_restore` notices the rollback, logs that lost keys are refused, and then runs them again.

pg_restore makes the table of sessions usable before it builds the large indexes, and creates triggers last. The edge changes the
identity in between, so no loss is noted. The dump has a million filler keys, put in by SQL: three minutes of the manual's traffic.

--control restores with -1, in one transaction. --clean restores in place with `--clean`, and not into a new database.
"""

import sys

from kit import *


def case():
    backend, server = Backend(), Postgres("pg")
    server.sql("CREATE DATABASE ledger")
    url = server.url.rsplit("/", 1)[0] + "/ledger"
    edge = Edge(backend, [url])
    need(edge.pay(key()).status == 201, "a payment failed")
    server.client(
        "psql",
        "-d",
        "ledger",
        "-c",
        "INSERT INTO larkwire.settled SELECT gen_random_uuid(), now, 'x' "
        "FROM larkwire.ledger, generate_series(1, 1000000)",
    )
    server.client("pg_dump", "-Fc", "-Z0", "-f", server.home / "dump", "ledger")
    keys = [key() for _ in range(20)]
    need(all(edge.pay(k).status == 201 for k in keys), "a first attempt failed")
    time.sleep(0.5)

    flags = ["-1"] if CONTROL else []
    if "--clean" in sys.argv or CONTROL:
        done = server.client("pg_restore", *flags, "--clean", "-d", "ledger", server.home / "dump", check=False)
    else:
        server.sql("DROP DATABASE ledger WITH (FORCE)")
        done = server.client("pg_restore", "--create", "-d", "postgres", server.home / "dump", check=False)
    say("pg_restore: exit", done.returncode, done.stderr[:600])
    time.sleep(3)
    until(lambda: edge.pay(key()).status != 503, 30, "the ledger")
    say("the edge logs:", *[line for line in edge.log.read_text().splitlines() if "lost commits" in line])
    say("retries:", dict(collections.Counter(edge.pay(k).text for k in keys)))
    twice = [k for k in keys if backend.runs[k] > 1]
    say(f"{len(twice)} of 20 payments ran twice")
    return bool(twice)


main(case)
