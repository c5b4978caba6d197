#!/usr/bin/env python3
"""A payment follows a 307, and is in doubt for longer than `key_retention`. Once settled, its handle gets 422 at its first URL.

--control keeps the default retention.
"""

from common import *


def shows():
    keys = []

    def answer(request):
        keys.append(request.headers["idempotency-key"])
        return reply(307, b"", "location: /v2/pay") if request.target == "/pay" else None

    edge = Edge(Backend(answer), "[[route]]\nrefused_statuses = [307]", "" if CONTROL else 'key_retention = "3s"')

    def pay(path):
        return ask(edge.url + path, "-d", "cents=1250", "--handle", FOLDER / "handle")

    need(pay("/pay").status == 307, "no redirect")
    need(pay("/v2/pay").code == 4, "no doubt")
    time.sleep(9)
    resolved = command(LARKWIRE, "ledger", "resolve", keys[0], "--ran", "--status", 201, "--ledger", edge.ledger)
    need(resolved.code == 0, resolved.error)
    print("resumed:", (resumed := pay("/pay")).text)
    return "mismatch" in resumed.text


main(shows)
