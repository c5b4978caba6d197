#!/usr/bin/env python3
"""Right: once a backend has voided a payment in doubt, its retry runs.

A backend dies before it charges, and the backup has that doubt. After a restore, the operator imports that key with the
paid ones. The backend then voids the attempt, and the retry gets 410. --control leaves that key out of the import.
"""

from kits.recorded import SETTLES, Till, back_up, put, restore
from rig import CONTROL, Edge, key, ledger, main, need, reply, wait_until


class Ailing(Till):
    is_well = True

    def pay(self, request):
        return super().pay(request) if self.is_well else None

    def settle(self, request):
        return super().settle(request) if self.is_well else reply(503)


def shows():
    routes, unpaid, paid = "[[route]]\n" + SETTLES, key(), key()
    edge = Edge(backend := Ailing(), routes)
    need(edge.pay(paid).status == 201, "a first payment")
    backend.is_well = False
    edge.pay(unpaid, "--max-time", 3)
    need(ledger("list", "--all", "--json"), "a doubt")
    back_up()
    edge.kill()

    edge = restore(edge, backend, routes)
    put("paid.csv", f"{paid}\n" if CONTROL else f"{paid}\n{unpaid}\n")
    ledger("import", "paid.csv", "--host", "localhost")
    ledger("identity", "--accept-loss")
    backend.is_well = True
    wait_until(lambda: edge.pay().status == 201, "a payment after the recovery", 15)
    for _ in range(2):
        print("the retry:", (answer := edge.pay(unpaid, "--max-time", 20)).text)
    need(not ledger("list", "--all", "--json"), "the void")
    return answer.status != 201


main(shows)
