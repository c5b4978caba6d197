#!/usr/bin/env python3
"""A login that acts as the database's owner (ALTER ROLE ... SET role) takes no payment on a healthy replicated
primary, and a gatherer with that login panics."""

from common import *


def case():
    primary = Postgres()
    Postgres(primary=primary)
    primary.sql("CREATE ROLE edge_login LOGIN IN ROLE larkwire")
    if not CONTROL:
        primary.sql("ALTER ROLE edge_login SET role = 'larkwire'")
    primary.set("synchronous_standby_names", "walreceiver")
    need(
        until(lambda: primary.sql("SELECT sync_state FROM pg_stat_replication") == "sync", 10), "no synchronous standby"
    )
    url = primary.url.replace("larkwire@", "edge_login@")
    edge = Edge(Backend().url, url)
    paid = until(lambda: edge.pay(key()).status == 201, 20)
    print("a payment after", "a moment:" if paid else "20 s:", edge.pay(key()).text)
    print("the log:", [line[-120:] for line in edge.log().splitlines() if "WARN" in line][-1:])

    lone = Postgres()
    lone.sql("CREATE ROLE edge_login LOGIN IN ROLE larkwire")
    if not CONTROL:
        lone.sql("ALTER ROLE edge_login SET role = 'larkwire'")
    url = lone.url.replace("larkwire@", "edge_login@")
    need(Edge(Backend().url, url).pay(key()).status == 201, "this login cannot use a lone server either")
    gatherer = start(LARKWIRE, "ledger", "gather", "--listen", f"127.0.0.1:{port()}", "--ledger", url)
    until(lambda: gatherer.poll() is not None, 4)
    panicked = "panicked" in gatherer.log.read_text()
    print("the gatherer of a lone server:", f"exit {gatherer.poll()}, {gatherer.log.read_text().strip()[:220]!r}")
    return not paid or panicked


main(case)
