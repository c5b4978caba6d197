#!/usr/bin/env python3
"""Right: nothing outlives its purge.

An edge that can reach its phones and its origin, but not the purge list, serves a purged tile for as long as that lasts.
--control leaves the list in reach.
"""

import time

from kits.cache import PUBLIC, Node
from rig import CONTROL, Backend, main, need, reply


def shows():
    state = {"list": b"1 /fonts\n", "tile": b"old", "is_cut_off": False}
    lists = Backend(lambda _: None if state["is_cut_off"] else reply(200, state["list"]))
    edge = Node(Backend(lambda _: reply(200, state["tile"], PUBLIC)), top=f'purge_list = "{lists.url}/purges"')
    edge.ask("/tiles/1")
    need(edge.ask("/tiles/1").is_hit, "the tile was not stored")
    state.update(is_cut_off=not CONTROL, tile=b"new", list=b"1 /fonts\n2 /tiles\n")
    time.sleep(20)
    print("20 s after the purge:", (answer := edge.ask("/tiles/1")).text)
    return answer.body == b"old"


main(shows)
