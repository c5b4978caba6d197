#!/usr/bin/env python3
"""`ledger reconcile --rest-did-not-run` frees a payment whose very key the records name as having run, if the export has a
column `host` that holds anything but the request's host. Exports of logs have one, for the machine that wrote the line.

--control leaves that column out.
"""

from kit import *

FORMS = {
    "records.csv": lambda k, host: (
        f"time,{'host,' * host}idempotency_key,status\n2027-01-07T05:00:00Z,{'pay-3.internal,' * host}{k},201\n"
    ),
    "records.json": lambda k, host: json.dumps(
        {"idempotency_key": k, "status": 201, "ran": True, **({"host": "10.0.0.7:8080"} if host else {})}
    ),
}


def case():
    backend, shards, twice = Backend(), [DIR / "ledger.db"], 0
    edge = Edge(backend, shards)
    for name, form in FORMS.items():
        k = key()
        backend.drops.add(k)
        need(edge.pay(k).verdict == "unknown" and backend.runs[k] == 1, "no doubt arose")
        time.sleep(0.3)
        listed = ledger(shards, "list", "--json", quiet=True).stdout.splitlines(keepends=True)
        (DIR / "doubts.json").write_text("".join(line for line in listed if json.loads(line)["key"] == k))
        (DIR / name).write_text(text := form(k, not CONTROL))
        say(f"== {name}\n        " + text.strip().replace("\n", "\n        "))
        ledger(shards, "reconcile", name, "--rest-did-not-run", "doubts.json", check=False)
        say("retry:", edge.pay(k).text, "charges:", backend.runs[k])
        twice += backend.runs[k] > 1
    return twice > 0


main(case)
