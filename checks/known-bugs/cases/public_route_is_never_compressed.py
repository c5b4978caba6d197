#!/usr/bin/env python3
"""The manual's route for tiles behind a token, with `compress`, compresses nothing.

`cache_is_public` does not count as `public` for compression. In the control the origin says `public` itself.
"""

import rig
from kits.cache import PUBLIC, TILES, Node

ROUTE = (
    TILES
    + """cache_is_public = true
cache_ignores_query = ["access_token"]
cache_default_ttl = "1h"
cache_ignores_client = true
compress = true
"""
)


def shows():
    fields = ["content-type: application/vnd.mapbox-vector-tile", *([PUBLIC] if rig.CONTROL else [])]
    edge = Node(rig.Backend(lambda _: rig.reply(200, b"road " * 20_000, *fields)), ROUTE)
    answers = [edge.ask("/tiles/1?access_token=pk.0123456789", {"accept-encoding": "br, gzip"}) for _ in range(3)]
    for answer in answers:
        print(answer.cache, "|", answer.headers["content-encoding"], "|", len(answer.body), "bytes")
    rig.need(answers[-1].is_hit, "the tile was not stored")
    return not answers[-1].headers["content-encoding"]


rig.main(shows)
