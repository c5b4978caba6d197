#!/usr/bin/env python3
"""`ledger reconcile --rest-did-not-run` frees payments that ran, if the export's columns are parted in a way that it
does not expect. It takes each whole row for a key, matches none, says "did not run" and exits with 0.

Each export below names all of its payments as having run. --control gives the same rows as plain CSV.
"""

from kit import *

FORMS = {
    "sqlite3 -header, or psql -A": lambda keys: "idempotency_key|status\n" + "".join(f"{k}|201\n" for k in keys),
    "psql -c": lambda keys: (
        "           idempotency_key            | status \n"
        + "-" * 38
        + "+--------\n"
        + "".join(f" {k} |    201\n" for k in keys)
        + f"({len(keys)} rows)\n\n"
    ),
    "a title row, then CSV with semicolons": lambda keys: (
        "Payments of 7 January\r\nidempotency_key;status\r\n" + "".join(f"{k};201\r\n" for k in keys)
    ),
    "CSV with semicolons and no heading, after a comment": lambda keys: (
        "# payments\n" + "".join(f"{k};201\n" for k in keys)
    ),
    "columns parted by spaces": lambda keys: "idempotency_key status\n" + "".join(f"{k} 201\n" for k in keys),
}


def case():
    backend, shards, twice = Backend(), [DIR / "ledger.db"], 0
    edge = Edge(backend, shards)
    for name, form in FORMS.items():
        keys = [key() for _ in range(2)]
        backend.drops.update(keys)
        need(all(edge.pay(k).verdict == "unknown" and backend.runs[k] == 1 for k in keys), "no doubt arose")
        time.sleep(0.3)
        listed = ledger(shards, "list", "--json", quiet=True).stdout.splitlines(keepends=True)
        (DIR / "doubts.json").write_text("".join(line for line in listed if json.loads(line)["key"] in keys))
        text = "idempotency_key,status\n" + "".join(f"{k},201\n" for k in keys) if CONTROL else form(keys)
        (DIR / "records.csv").write_bytes(text.encode())
        say(f"== {'plain CSV' if CONTROL else name}\n        " + text.strip().replace("\n", "\n        "))
        ledger(shards, "reconcile", "records.csv", "--rest-did-not-run", "doubts.json", check=False)
        say("retries:", [edge.pay(k).text for k in keys], "charges:", [backend.runs[k] for k in keys])
        twice += sum(backend.runs[k] > 1 for k in keys)
    say(f"{twice} of {2 * len(FORMS)} payments ran twice")
    return twice > 0


main(case)
