#!/usr/bin/env python3
"""A `pg_receivewal` that has a listed standby's name confirms payments, if the edge's role lacks `pg_read_all_stats`.

No standby exists. --control grants that role.
"""

from kit import *


def case():
    backend, server = Backend(), Postgres("pg")
    server.sql("CREATE ROLE edge LOGIN"), server.sql("CREATE DATABASE pay OWNER edge")
    if CONTROL:
        server.sql("GRANT pg_read_all_stats TO edge")
    (server.home / "wal").mkdir()
    if server.user:
        os.chown(server.home / "wal", server.user["user"], server.user["group"])
    archiver = [server.bin / "pg_receivewal", "--synchronous", "-D", server.home / "wal"]
    start([*archiver, "-d", f"{server.url}?application_name=standby1"], DIR / "archiver.log", **server.user)
    server.sql("ALTER SYSTEM SET synchronous_standby_names = 'standby1'"), server.sql("SELECT pg_reload_conf()")
    until(lambda: server.sql("SELECT sync_state FROM pg_stat_replication") == "sync", 20, "the archiver")
    edge = Edge(backend, [f"postgres://edge@127.0.0.1:{server.port}/pay"], wait=False)
    time.sleep(3)
    say("a payment:", (answer := edge.pay(key())).text)
    return answer.status == 201


main(case)
