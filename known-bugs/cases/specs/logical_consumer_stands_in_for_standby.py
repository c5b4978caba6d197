#!/usr/bin/env python3
"""With `synchronous_standby_names = '*'`, a logical consumer's acknowledgement passes for the standby's.

The edge confirms a payment that the only standby lacks, and after a failover runs it again. The control has no consumer.
"""

from common import *


def case():
    primary = Postgres("wal_level = logical")
    standby = Postgres(primary=primary)
    primary.set("synchronous_standby_names", "*")
    need(
        until(lambda: primary.sql("SELECT sync_state FROM pg_stat_replication") == "sync", 10), "no synchronous standby"
    )
    backend = Backend()
    edge = Edge(backend.url, f"postgres://larkwire@127.0.0.1:{primary.port},127.0.0.1:{standby.port}/larkwire")
    need(until(lambda: edge.pay(key()).status == 201, 10), "no payment ran")
    if not CONTROL:
        # A subscriber of one table that has nothing to do with the ledger.
        reports = Postgres()
        for server in (primary, reports):
            server.sql("CREATE TABLE prices (id integer PRIMARY KEY)", "postgres")
        primary.sql("CREATE PUBLICATION prices FOR TABLE prices", "postgres")
        source = f"host=127.0.0.1 port={primary.port} user=postgres dbname=postgres"
        reports.sql(f"CREATE SUBSCRIPTION reports CONNECTION '{source}' PUBLICATION prices", "postgres")
        streaming = (
            "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'reports' AND state = 'streaming'"
        )
        need(until(lambda: primary.sql(streaming) == "1", 20), "the subscriber did not start")

    standby.stop()
    time.sleep(1)
    print("streaming now:", primary.sql("SELECT application_name, sync_state FROM pg_stat_replication") or "nobody")
    payment = key()
    first = edge.pay(payment)
    print("while the standby is down, a payment gets", first.text)

    # The primary's machine is lost with the edge on it. The standby returns, is promoted and gets a standby of its own.
    edge.process.kill()
    primary.stop()
    standby.start()
    standby.sql("SELECT pg_promote()")
    second = Postgres(primary=standby)
    standby.set("synchronous_standby_names", "*")
    other = Edge(backend.url, f"postgres://larkwire@127.0.0.1:{standby.port},127.0.0.1:{second.port}/larkwire")
    need(until(lambda: other.metric("larkwire_ledger_info"), 20), "the new primary took no payment")
    print("after the failover its retry gets", other.pay(payment).text)
    print("it ran", backend.runs.count(payment), "times")
    return backend.runs.count(payment) > 1


main(case)
