#!/usr/bin/env python3
"""A list of keys under the heading `id` has lost its last line. The heading counts as a record, so `--count` agrees.

`reconcile` then frees the lost key, which ran. --control has the heading `key`.
"""

from kit import *


def case():
    backend, store, keys = Backend(), [DIR / "ledger.db"], [key(), key()]
    edge = Edge(backend, store)
    backend.drops.update(keys)
    need(all(edge.pay(k).verdict == "unknown" for k in keys), "no doubts arose")
    time.sleep(1)
    (DIR / "doubts.json").write_text(ledger(store, "list", "--json", quiet=True).stdout)
    (DIR / "records").write_text(f"{'key' if CONTROL else 'id'}\n{keys[0]}\n")
    ledger(store, "reconcile", "records", "--rest-did-not-run", "doubts.json", "--count", 2, check=False)
    say("retry:", edge.pay(keys[1]).text, "charges:", backend.runs[keys[1]])
    return backend.runs[keys[1]] > 1


main(case)
