#!/usr/bin/env python3
"""`reconcile` takes an export that ends in the middle of a line, even inside an open quotation, as whole.

Ten payments ran and are in doubt. The CSV export (key,status,body) is cut in the fourth row's quoted body, as by a full disk or a
broken download. The fourth payment's retry gets half a receipt, and the other six are freed and charged again.

--keys cuts a list of keys in the middle of a key. --control uses the whole export.
"""

import sys

from kit import *


def case():
    backend, shards, keys = Backend(), [DIR / "ledger.db"], [key() for _ in range(10)]
    edge = Edge(backend, shards)
    for k in keys:
        backend.drops.add(k)
        need(edge.pay(k).verdict == "unknown" and backend.runs[k] == 1, "no doubt arose")
    time.sleep(0.3)
    (DIR / "doubts.json").write_text(ledger(shards, "list", "--json", quiet=True).stdout)
    receipt = "charged 1250, in EUR"
    if "--keys" in sys.argv:
        text = "".join(f"{k}\n" for k in keys)
        end = text.index(keys[3]) + 30
    else:
        text = "key,status,body\n" + "".join(f'{k},201,"{receipt}"\n' for k in keys)
        end = text.index("50,", text.index(keys[3]) + 40)
    (DIR / "records.csv").write_text(text if CONTROL else text[:end])
    say("the export ends with:", repr((DIR / "records.csv").read_text()[-60:]))
    ledger(shards, "reconcile", "records.csv", "--rest-did-not-run", "doubts.json", check=False)
    answers = [edge.pay(k) for k in keys]
    wrong = [answer.body for answer in answers if answer.verdict == "replayed" and answer.body != receipt]
    twice = [k for k in keys if backend.runs[k] > 1]
    say(f"{len(twice)} of 10 payments ran twice; wrong receipts: {wrong}")
    return bool(twice or wrong)


main(case)
