#!/usr/bin/env python3
"""`ledger resolve KEY --did-not-run` with no `--claim` is repeated after `key_retention`, and frees a later attempt that ran.

--control keeps keys for 24 h.
"""

from kit import *


def case():
    backend, store, k = Backend(), [DIR / "ledger.db"], key()
    edge = Edge(backend, store, top=f'key_retention = "{"24h" if CONTROL else "3s"}"')
    backend.loses.add(k)
    need(edge.pay(k).verdict == "unknown" and backend.runs[k] == 0, "no doubt arose")
    time.sleep(1)
    ledger(store, "resolve", k, "--did-not-run")
    backend.drops.add(k)
    need(edge.pay(k).verdict == "unknown" and backend.runs[k] == 1, "the retry did not run into doubt")
    time.sleep(12)
    ledger(store, "resolve", k, "--did-not-run", check=False)
    say("retry:", edge.pay(k).text, "charges:", backend.runs[k])
    return backend.runs[k] > 1


main(case)
