#!/usr/bin/env python3
"""The backend logs a row for each attempt. Attempt 1 did not run and was freed; attempt 2 charged and is in doubt.
The export is cut between two lines, so it has only attempt 1's row. `reconcile` asks for no count, and frees attempt 2. --control is not cut."""

from kit import *


def case():
    backend, shards, k = Backend(), [DIR / "ledger.db"], key()
    edge, log = Edge(backend, shards), ["key,ran\n"]

    def reconcile(lines):
        time.sleep(0.5)
        (DIR / "doubts.json").write_text(ledger(shards, "list", "--json", quiet=True).stdout)
        (DIR / "records.csv").write_text("".join(lines))
        return ledger(shards, "reconcile", "records.csv", "--rest-did-not-run", "doubts.json", check=False)

    backend.loses.add(k)
    say("attempt 1:", edge.pay(k).text)
    log.append(f"{k},false\n")
    time.sleep(0.5)
    ledger(shards, "resolve", k, "--did-not-run")
    backend.drops.add(k)
    say("attempt 2:", edge.pay(k).text)
    log.append(f"{k},true\n")
    need(backend.runs[k] == 1, "attempt 2 did not charge")
    reconcile(log if CONTROL else log[:-1])
    say("attempt 3:", edge.pay(k).text, "| charges:", backend.runs[k])
    return backend.runs[k] > 1


main(case)
