#!/usr/bin/env python3
"""A publication FOR ALL TABLES stops the ledger's clock, so a dead edge's payment stays `running` and raises no alert."""

from common import *


def case():
    server = Postgres("wal_level = logical")
    backend = Backend(lambda request: time.sleep(3 * (request.path == "/slow")) or (201, {}, b"paid"))
    doomed, other = Edge(backend.url, server.url), Edge(backend.url, server.url, route='running_wait = "1s"')
    need(other.pay(key()).status == 201, "no payment ran")
    if not CONTROL:
        server.sql("CREATE PUBLICATION changes FOR ALL TABLES")
    time.sleep(1)
    sessions = lambda: int(server.sql("SELECT sessions FROM pg_stat_database WHERE datname = 'larkwire'"))
    clock = lambda: int(server.sql("SELECT now FROM larkwire.ledger"))
    before = clock(), sessions()

    payment = key()
    threading.Thread(target=doomed.pay, args=(payment, {}, "/slow"), daemon=True).start()
    need(until(lambda: payment in backend.runs, 10), "the payment did not reach the backend")
    # To the other edge this is a machine that has gone: it cannot learn from its own kernel that the process has exited.
    doomed.process.send_signal(signal.SIGSTOP)
    time.sleep(20)
    retry = other.pay(payment, {}, "/slow")
    print("20 s after its edge fell silent, the retry gets:", retry.text)
    print(
        "larkwire_payments_in_doubt:",
        other.metric("larkwire_payments_in_doubt"),
        " larkwire_ledger_up:",
        other.metric("larkwire_ledger_up"),
    )
    print("a new payment:", other.pay(key()).text)
    print(
        f"meanwhile the ledger's clock moved {clock() - before[0]} ms, and {sessions() - before[1]} sessions were opened"
    )
    print("the log:", [line[-150:] for line in other.log().splitlines() if "WARN" in line][-1:])
    return retry.verdict == "running"


main(case)
