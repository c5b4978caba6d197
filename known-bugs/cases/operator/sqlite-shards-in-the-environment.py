#!/usr/bin/env python3
"""SQLite shards that are parted by spaces in LARKWIRE_LEDGER are taken for one path, where the edge makes a new ledger and pays.

docs/ledger.md gives spaces only for URLs, but says that an edge with a wrong list answers 503. --control parts them by a line break.
"""

from kit import *


def case():
    backend, shards, keys = Backend(), [DIR / "shard0.db", DIR / "shard1.db"], [key() for _ in range(5)]
    first = Edge(backend, shards)
    need(all(first.pay(k).status == 201 for k in keys), "a payment failed")
    try:
        second = Edge(
            backend, shards, wait=False, env={"LARKWIRE_LEDGER": ("\n" if CONTROL else " ").join(map(str, shards))}
        )
    except CannotRun as refusal:
        say(refusal)
        return False
    say("retries at the second edge:", [second.pay(k).text for k in keys], "charges:", [backend.runs[k] for k in keys])
    return max(backend.runs.values()) > 1


main(case)
