#!/usr/bin/env python3
"""A SQLite backup that is copied into place after a clean stop is corrupted by the log that the edge left behind.

The edge never closes its database, so even SIGTERM leaves `-wal`, and docs/ledger.md says never to delete that. SQLite then plays
the old log over the restored file. `identity --change` succeeds.

--control deletes `-wal` and `-shm` before the copy, against the manual.
"""

import concurrent.futures

from kit import *


def case():
    backend, path = Backend(), DIR / "ledger.db"
    edge, kept = Edge(backend, [path]), [key() for _ in range(200)]
    need(all(edge.pay(k).status == 201 for k in kept), "a payment failed")
    sqlite_backup(path, DIR / "backup.db")
    need(all(edge.pay(key()).status == 201 for _ in range(600)), "a payment failed")
    need(edge.stop() == 0, "the edge did not stop cleanly")
    say("after SIGTERM:", {file.name: file.stat().st_size for file in DIR.glob("ledger.db*")})
    if CONTROL:
        sqlite_remove(path)
    shutil.copy(DIR / "backup.db", path)
    if ledger([path], "identity", "--change", check=False).returncode:
        return True
    try:
        check = sqlite3.connect(path).execute("PRAGMA integrity_check(1)").fetchone()[0]
    except sqlite3.DatabaseError as error:
        check = str(error)
    say("integrity_check:", check.replace("\n", " "))
    edge.start(wait=False)
    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        answers = collections.Counter(answer.text for answer in pool.map(edge.pay, kept))
    say(
        "new payments, of which the manual expects 412 may_be_lost:",
        dict(collections.Counter(edge.pay(key()).text for _ in range(3))),
    )
    say("retries of payments that the backup holds:", dict(answers))
    return check != "ok" or set(answers) != {"201 replayed"}


main(case)
