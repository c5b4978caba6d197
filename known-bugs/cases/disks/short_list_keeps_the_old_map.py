#!/usr/bin/env python3
"""`identity --change` with only shard 0 listed exits 0 on a spread ledger, and leaves shard 0 with its backup's map.

Shard 0 is restored from a backup that was taken between `join` and `spread`. The operator names only the restored store.
An edge with the shorter list, which must answer 503 since `spread`, then runs keys that shard 1 holds. The client is Larkwire's own.

--control lists both shards for the command.
"""

from kit import *


def case():
    backend, shards = Backend(), [DIR / "shard0.db", DIR / "shard1.db"]
    edge, short = Edge(backend, shards[:1]), Edge(backend, shards[:1])
    need(edge.pay(key()).status == 201, "a payment failed")
    ledger(shards, "join")
    sqlite_backup(shards[0], DIR / "backup.db")
    edge.stop(), edge.write(backend, shards), edge.start()
    ledger(shards, "spread")
    need(short.pay(key()).status == 503, "the edge with the shorter list was not shut out")
    edge.stop(), short.stop()
    sqlite_restore(DIR / "backup.db", shards[0])
    if ledger(shards if CONTROL else shards[:1], "identity", "--change", "--shard", 0, check=False).returncode:
        return False
    edge.start()
    try:
        short.start()
    except CannotRun as refusal:
        say(refusal)
        return False

    def pay(at, k):
        words = [
            "request",
            f"{at.url}/pay",
            "--ca",
            "cert.pem",
            "-X",
            "POST",
            "-d",
            "amount=10",
            "-H",
            "authorization: Bearer demo",
        ]
        subprocess.run(
            [LARKWIRE, *words, "-H", f"idempotency-key: {k}"],
            check=False,
            cwd=DIR,
            env=ENV,
            capture_output=True,
            timeout=90,
        )

    keys = [key() for _ in range(16)]
    for k in keys:
        pay(edge, k), pay(short, k)
    twice = [k for k in keys if backend.runs[k] > 1]
    say(f"{len(twice)} of 16 payments ran twice")
    return bool(twice)


main(case)
