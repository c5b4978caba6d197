#!/usr/bin/env python3
"""A payment runs at /pay/ride-1, and `user` is then added by a restart. A status query with the same key and token at
/pay, on the same route, says `absent`. --control: no restart with `user`."""

from more import *


def case():
    shop, stores, name, token = Shop(), [DIR / "ledger.db"], key(), bearer('"alice"')
    edge = Edge(shop, stores)
    need(post(edge, "/pay/ride-1", name, token).status == 201, "the payment")
    say("before:", ask(edge, "/pay", name, token).text)
    edge.stop()
    edge = Edge(shop, stores, route="" if CONTROL else USER)
    answers = {path: ask(edge, path, name, token).text for path in ("/pay/ride-1", "/pay")}
    say(answers)
    return any("absent" in it for it in answers.values())


main(case)
