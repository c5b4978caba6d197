#!/usr/bin/env python3
"""A `pg_basebackup` under any other application name is taken for a standby, and stops a lone server's payments.

Barman names its backups and its WAL receiver in this way. The control leaves the name out.
"""

from common import *


def case():
    server = Postgres()
    edge = Edge(Backend().url, server.url)
    need(edge.pay(key()).status == 201, "no payment ran")
    source = f"host=127.0.0.1 port={server.port} user=postgres" + (
        "" if CONTROL else " application_name=nightly_backup"
    )
    backup = start(
        pg_program("pg_basebackup"),
        "-d",
        source,
        "-D",
        pg_folder(),
        "-c",
        "fast",
        "--max-rate",
        "1M",
        start_new_session=True,
        **AS_OWNER,
    )
    CLEANUPS.insert(0, lambda: subprocess.run(["kill", "-9", "--", f"-{backup.pid}"], check=False, capture_output=True))
    time.sleep(2)
    answers = [edge.pay(key()) for _ in range(3)]
    need(backup.poll() is None, f"the backup ended early: {backup.log.read_text()}")
    print("during the backup, payments get", sorted({it.text for it in answers}))
    print("the log:", [line[-220:] for line in edge.log().splitlines() if "WARN" in line][-1:])
    return any(it.status != 201 for it in answers)


main(case)
