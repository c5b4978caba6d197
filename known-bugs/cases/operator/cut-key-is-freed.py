#!/usr/bin/env python3
"""docs/doubts.md: a key is not freed if the export has it "cut to a column's width". It is, if the cut key is also marked in any way.
By default the client sends its UUIDs in quotes, and the backend logs the header as it came in a real PostgreSQL column of 36 characters.
--dots has a table whose cells end in "...", as Spark's show() prints them. --control sends bare keys, into a column of 32."""

from kit import *


def case():
    backend, shards, dots = Backend(), [DIR / "ledger.db"], "--dots" in sys.argv
    edge, keys = Edge(backend, shards), [key() for _ in range(5)]
    sent = keys if CONTROL or dots else [f'"{k}"' for k in keys]
    backend.drops.update(keys)
    for k in sent:
        edge.pay(k)
    time.sleep(0.5)
    (DIR / "doubts.json").write_text(ledger(shards, "list", "--json", quiet=True).stdout)
    if dots:
        border, cell = "+--------------------+------+\n", lambda k: k[:20] if CONTROL else k[:17] + "..."
        text = (
            border
            + "|     idempotency_key|status|\n"
            + border
            + "".join(f"|{cell(k)}|   201|\n" for k in sent)
            + border
        )
    else:
        db, width = Postgres("backend"), 32 if CONTROL else 36
        db.sql(f"CREATE TABLE charges (idempotency_key varchar({width}), status int)")
        db.sql("INSERT INTO charges VALUES " + ",".join(f"('{k}'::varchar({width}), 201)" for k in sent))
        text = db.client("psql", "-Xc", "SELECT * FROM charges").stdout
    (DIR / "records").write_text(text)
    print(text)
    need(
        ledger(
            shards, "reconcile", "records", "--rest-did-not-run", "doubts.json", "--count", 5, check=False
        ).returncode
        != 2,
        "bad flags",
    )
    say("retries:", [edge.pay(k).text for k in sent], "charges:", [backend.runs[k] for k in keys])
    return max(backend.runs.values()) > 1


main(case)
