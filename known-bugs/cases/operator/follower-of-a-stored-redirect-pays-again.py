#!/usr/bin/env python3
"""Default refused_statuses. /pay charges and answers 307 to /v2/pay, which charges too. The manual says that the
follower gets 422. The two routes name their user differently. --control: they name it alike."""

from more import *

EMAIL = 'user = { jwks = "keys.json", claim = "email" }\n'


class ChargesAndMoves(dict):
    """The shop looks a path up here just as it answers 307."""

    def __getitem__(self, path):
        self.shop.runs[self.shop.headers["idempotency-key"].strip('"')] += 1
        return super().__getitem__(path)


def case():
    token, shows = bearer('"alice"', '"email":"alice@example.com",'), False
    pairs = {"sub -> email": (USER, EMAIL), "none -> sub": ("", USER), "sub -> none": (USER, "")}
    if CONTROL:
        pairs = {"sub -> sub": (USER, USER), "none -> none": ("", "")}
    for number, (what, (first, second)) in enumerate(pairs.items()):
        shop, name = Shop(ChargesAndMoves({"/pay": "/v2/pay"})), key()
        shop.moved.shop = shop
        edge = Edge(shop, [DIR / f"ledger-{number}.db"], route=route("/pay", first) + route("/v2/pay", second))
        say(what, "| curl -L:", follow(edge, "/pay", name, token).text, "| charges:", shop.runs[name])
        need(shop.runs[name], "a charge")
        shows |= shop.runs[name] > 1
        edge.stop()
    return shows


main(case)
