#!/usr/bin/env python3
"""The ledger stalls for 12 s just as a backend redirects a payment. The 307 goes out, but is never noted.

The payment is charged at the second URL. Each retry of the same command then gets 422 `mismatch`, and never the receipt.
The stall is a write lock on the SQLite file. --control leaves it out.
"""

import sqlite3

from common import *


def shows():
    charges, locked = [], threading.Event()

    def stall():
        ledger = sqlite3.connect(edge.ledger, isolation_level=None, timeout=10)
        ledger.execute("BEGIN IMMEDIATE"), locked.set(), time.sleep(12), ledger.execute("ROLLBACK"), ledger.close()

    def answer(request):
        if request.target == "/pay":
            if not CONTROL and not locked.is_set():
                threading.Thread(target=stall, daemon=True).start(), locked.wait()
            return reply(307, b"", "location: /v2/pay")
        charges.append(1)
        return reply(201, b"charge %d" % len(charges))

    edge = Edge(Backend(answer), "[[route]]\nrequire_key = true")
    flags = ["-H", "authorization: Bearer ann", "-H", f"idempotency-key: {key()}", "-d", "cents=1250"]
    print("/pay:   ", (first := curl(edge.url + "/pay", *flags)).text)
    for _ in range(20):
        # A client that was not redirected starts again at the first URL.
        paid = curl(edge.url + ("/v2/pay" if first.status == 307 else "/pay"), "-L", *flags)
        print("then:   ", paid.text)
        if paid.status == 201:
            break
        time.sleep(1)
    need(len(charges) == 1, "the payment did not run once")
    time.sleep(2)
    print("retry:  ", (retry := curl(edge.url + "/pay", "-L", *flags)).text)
    return retry.body != paid.body


main(shows)
