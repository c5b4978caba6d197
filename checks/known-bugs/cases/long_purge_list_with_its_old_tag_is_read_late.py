#!/usr/bin/env python3
"""Right: a purged tile is no longer served a few seconds later.

nginx serves a purge list of 6 MB, which keeps its last 6,000 lines and always has one date. So a new purge leaves its
ETag as it was, and the edge trusts that for a second for each 256 KiB. --control gives the new list a new date.
"""

import os
import time
from pathlib import Path

from kits.reports import nginx
from rig import CONTROL, Backend, Edge, curl, main, need, reply, until, wait_until

LINES = [f"{number} /{number}".ljust(999, "a") + "\n" for number in range(10_000, 16_001)]
TILE = LINES[-1].split()[1]


def publish(lines, date):
    Path("draft").write_text("".join(lines))
    os.utime("draft", (date, date))
    os.replace("draft", "www/purges.txt")


def shows():
    os.mkdir("www")
    publish(LINES[:-1], 1)
    versions = [b"old"]
    origin = Backend(lambda _: reply(200, versions[-1], "cache-control: public, max-age=3600"))
    edge = Edge(origin, "[[route]]\ncache = true", top=f'purge_list = "{nginx("www")[0]}/purges.txt"')
    wait_until(lambda: Path("www.log").read_text().count('" 304 ') > 5, "the list's reads", 30)
    need(curl(edge.url + TILE).body == b"old", "the tile")
    versions.append(b"new")
    need(curl(edge.url + TILE).body == b"old", "the tile is not cached")
    publish(LINES[1:], 2 if CONTROL else 1)
    began = time.monotonic()
    is_purged = until(lambda: curl(edge.url + TILE).body == b"new", 8, 0.3)
    print(f"{time.monotonic() - began:.1f} s after its purge, the tile is {'new' if is_purged else 'old'}")
    return not is_purged


main(shows)
