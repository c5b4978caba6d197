#!/usr/bin/env python3
"""A cached route for `*.tiles.test` counts every write to another host's uncached route as its own.

After one POST to the API, a take-over passes on no tile, and the new edge stores none while the old one finishes.
The control's route names one host.
"""

import rig
from kits.cache import PUBLIC, Node

ROUTES = f"""
[[route]]
host = "{"a" if rig.CONTROL else "*"}.tiles.test"
cache = true

[[route]]
"""


def shows():
    origin = rig.Backend(lambda _: rig.reply(200, b"tile", PUBLIC))
    edge = Node(origin, ROUTES)
    hits = lambda: sum(edge.ask(f"/14/{number}", {"host": "a.tiles.test"}).is_hit for number in range(20))
    rig.need([hits(), hits()] == [0, 20], "the tiles were not stored")
    phone = edge.connect()
    rig.need(edge.ask("/rides", {"host": "api.test"}, "POST", b"{}", phone).status == 200, "the write failed")

    edge.launch("--take-over")
    rounds = [hits() for _ in range(3)]
    print("hits among 20 tiles, in three rounds after the take-over:", rounds)
    return rounds[0] < 20


rig.main(shows)
