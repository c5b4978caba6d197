#!/usr/bin/env python3
"""The export changes Alice's doubt's key to one that only Bob has. Her record names her as its user, and the ledger
holds no such key of hers. The doubt ran, is freed, and runs again. --control: nobody has the changed key."""

from more import *

CASES = [
    ("17.10", "17.1"),
    ("17.0", "17"),
    ("1e3", "1000"),
    ("R-17", "17"),
    ("17-b", "17"),
    ("A-0017", "A-17"),
    ("2027-01-07", "46394"),
    ("00e41a-x", "e41a-x"),
    ("0017", "17"),
    ("Order-17", "order-17"),
]


def case():
    shows, alice, bob = False, bearer('"alice"'), bearer('"bob"')
    for number, (sent, exported) in enumerate(CASES):
        shop, stores, longest = Shop(), [DIR / f"ledger-{number}.db"], "9988776655443"
        edge, bobs = Edge(shop, stores, route=USER), "zz" if CONTROL else exported
        need(all(post(edge, "/pay", it, bob).status == 201 for it in (bobs, longest)), "Bob pays")
        shop.drops.add(sent)
        need(post(edge, "/pay", sent, alice).verdict == "unknown", "a doubt")
        (DIR / "doubts.json").write_text(ledger(stores, "list", "--json", quiet=True).stdout)
        rows = [(bobs, "bob"), (longest, "bob"), (exported, "alice")]
        (DIR / "records.csv").write_text("key,user,status\n" + "".join(f"{k},{u},201\n" for k, u in rows))
        flags = [] if os.environ.get("OLD_FLAGS") else ["--count", 3]
        done = ledger(
            stores, "reconcile", "records.csv", "--rest-did-not-run", "doubts.json", *flags, check=False, quiet=True
        )
        say(
            f"{sent} -> {exported}: exit {done.returncode} | retry:",
            post(edge, "/pay", sent, alice).text,
            "| charges:",
            shop.runs[sent],
        )
        shows |= shop.runs[sent] > 1
        edge.stop()
    return shows


main(case)
