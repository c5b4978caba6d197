#!/usr/bin/env python3
"""docs/doubts.md: `resolve KEY --did-not-run --claim ID`, with "KEY and ID as `list` prints them".
For a key that was sent in quotes (the IETF draft's form), `resolve` says of about half that the claim "has ended".
--control sends the keys bare. --postgres uses PostgreSQL."""

from kit import *


def case():
    backend = Backend()
    shards = [Postgres("p").url if "--postgres" in sys.argv else DIR / "ledger.db"]
    edge = Edge(backend, shards)
    for k in [key() for _ in range(20)]:
        backend.loses.add(k)
        edge.pay(k if CONTROL else f'"{k}"')
    time.sleep(0.5)
    doubts = [json.loads(line) for line in ledger(shards, "list", "--json", quiet=True).stdout.splitlines()]
    need(len(doubts) == 20, "no doubts arose")
    refused = 0
    for doubt in doubts:
        shown = json.loads(ledger(shards, "show", doubt["key"], "--json", quiet=True).stdout)["claim"]
        done = ledger(
            shards, "resolve", doubt["key"], "--did-not-run", "--claim", doubt["claim"], check=False, quiet=True
        )
        need(done.returncode != 2, done.text)
        if done.returncode:
            refused += 1
            say(f"list: {doubt['claim']}, show: {shown}; {done.text}")
    say(f"{refused} of 20 refused")
    return refused > 0


main(case)
