#!/usr/bin/env python3
"""docs/doubts.md: `failed_at` is "in seconds since 1970", and a failure from after the attempt began frees its key.

The handler records its failure in whole seconds, 50 ms after the request came, and then dies with no answer.
--control records fractions too. Rig: twice/common.py, unchanged.
"""

from common import *


def shows():
    backend, stores, records = Backend(), [FOLDER / "ledger.db"], []
    edge = Edge(backend, stores).pays()

    def fail(request):
        time.sleep(0.05)
        records.append({"key": request.body, "ran": False, "failed_at": time.time() if CONTROL else int(time.time())})
        need(False, "the handler dies")

    backend.before = fail
    for _ in range(20):
        need(edge.pay(key()).verdict == "unknown", "a doubt")
    wait_until(lambda: len(doubts(stores)) == 20, "the doubts are listed")
    pathlib.Path("doubts.json").write_text(ledger(stores, "list", "--json").stdout)
    time.sleep(1.5)
    pathlib.Path("records.json").write_text(json.dumps(records))
    done = ledger(stores, "reconcile", "records.json", "--list", "doubts.json", "--host", "localhost", check=False)
    print(*done.text.splitlines()[-3:], sep="\n")
    for doubt in doubts(stores)[:1]:
        print("claimed_at:", doubt["claimed_at"], [it for it in records if it["key"] == doubt["key"]])
    return bool(doubts(stores))


main(shows)
