#!/usr/bin/env python3
"""An export shows only the ends of long keys, after dots. `reconcile` frees payments that ran. --control shows their starts."""

from kit import *


def case():
    backend, shards = Backend(), [DIR / "ledger.db"]
    edge, keys = Edge(backend, shards), [key() for _ in range(5)]
    backend.drops.update(keys)
    for k in keys:
        edge.pay(k)
    time.sleep(0.5)
    (DIR / "doubts.json").write_text(ledger(shards, "list", "--json", quiet=True).stdout)
    cells = [k[:17] + "..." if CONTROL else "..." + k[-17:] for k in keys]
    (DIR / "records").write_text("key,status\n" + "".join(f"{cell},201\n" for cell in cells))
    ledger(shards, "reconcile", "records", "--rest-did-not-run", "doubts.json", "--count", 5, check=False)
    say("retries:", [edge.pay(k).text for k in keys], "charges:", [backend.runs[k] for k in keys])
    return max(backend.runs.values()) > 1


main(case)
