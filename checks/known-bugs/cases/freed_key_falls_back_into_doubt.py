#!/usr/bin/env python3
"""A handler commits its row and dies before it charges. Settling answers 503 for that row, so an operator looks the
payment up, and frees its key by the runbook. The retry should run. It meets the same row, gets 409, and is a new doubt.

It also passes if the command refuses. --control dies before the row.
"""

import json

from kits.payments import SETTLING, Till
from rig import CONTROL, LARKWIRE, Edge, command, key, main


class Crashing(Till):
    def handle(self, request):
        if len(self.seen) > 1:
            return super().handle(request)
        if not CONTROL:
            self.table.insert(request.headers["larkwire-attempt"], request.headers["larkwire-payment"])
        return None


def shows():
    edge, name = Edge(Crashing(), SETTLING + 'running_wait = "1s"'), key()
    edge.pay(name)
    for doubt in map(json.loads, edge.doubts()):
        words = ["resolve", name, "--did-not-run", "--claim", doubt["claim"], "--ledger", edge.ledger]
        freed = command(LARKWIRE, "ledger", *words)
        print("the operator:", freed.body.decode() + freed.error)
        if freed.code:
            return False
    print("the retry:", (retry := edge.pay(name)).text, "\ndoubts:", len(edge.doubts()))
    return retry.status != 201


main(shows)
