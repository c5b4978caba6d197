#!/usr/bin/env python3
"""A logical consumer with a standby's name releases commits, and leaves before the edge looks.

The edge's role lacks pg_read_all_stats and the standby has no slot, so nothing shows the standby's position. The
consumer reports WAL as applied and none as flushed, so its slot does not move. The control has no consumer.
"""

import os
import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import kit


def message(tag, body):
    return tag + struct.pack("!I", len(body) + 4) + body


def acknowledge(primary):
    streams = "SELECT state FROM pg_stat_replication WHERE application_name = 'db2'"
    with socket.create_connection(("127.0.0.1", primary.port)) as line:
        line.sendall(message(b"", b"\0\3\0\0user\0postgres\0replication\0database\0application_name\0db2\0\0"))
        line.sendall(message(b"Q", b"START_REPLICATION SLOT changes LOGICAL 0/0\0"))
        kit.until(lambda: primary.sql(streams) == "streaming", 20, "the consumer")
        positions = "SELECT pg_current_wal_flush_lsn() - '0/0', confirmed_flush_lsn - '0/0' FROM pg_replication_slots"
        end, flushed = map(int, primary.sql(positions).split("|"))
        line.sendall(message(b"d", b"r" + struct.pack("!4qb", end, flushed, end, 0, 0)) + message(b"X", b""))
        kit.until(lambda: not primary.sql(streams), 20, "it to leave")


def case():
    primary, standby = kit.Postgres("primary"), kit.Postgres("standby")
    primary.sql("ALTER SYSTEM SET wal_level = logical")
    primary.stop(), standby.stop(), primary.start()
    primary.sql("CREATE ROLE edge LOGIN"), primary.sql("CREATE DATABASE ledger OWNER edge")
    primary.sql("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')")
    primary.client("pg_basebackup", "-D", primary.home / "copy", "-R", "-c", "fast", "--no-sync")
    standby.restore(primary.home / "copy")
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (walreceiver, db2)'")
    primary.sql("SELECT pg_reload_conf()")
    kit.until(lambda: primary.sql("SELECT sync_state FROM pg_stat_replication") == "quorum", 30, "the standby")
    edge = kit.Edge(kit.Backend(), [f"postgres://edge@127.0.0.1:{primary.port}/ledger"])
    kit.until(lambda: edge.pay(kit.key()).status == 201, 30, "a payment")

    receiver = int(standby.sql("SELECT pid FROM pg_stat_wal_receiver"))
    os.kill(receiver, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        payment = pool.submit(edge.pay, kit.key())
        while not payment.done():
            waiting = primary.sql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'edge'")
            if waiting and not kit.CONTROL:
                # The session looks at the streams as soon as its commit is released.
                os.kill(session := int(waiting.split()[0]), signal.SIGSTOP)
                acknowledge(primary)
                os.kill(session, signal.SIGCONT)
            time.sleep(0.02)
    os.kill(receiver, signal.SIGCONT)
    kit.say("while the standby receives nothing, a payment gets", payment.result().text)
    return payment.result().status == 201


kit.main(case)
