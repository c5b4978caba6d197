#!/usr/bin/env python3
"""docs/cache.md: a take-over passes on the URLs of writes that are open when the old edge exits.

In a plain rollback to 0.4.0, the old edge exits with 0 under a write, and the new one keeps the old body.
--control has no edge of 0.4.0.
"""

from kit import *


def shows() -> bool:
    site = Site()
    edge = cached_edge(site, drain=4)
    hold(edge, site, "/ride", 2).result()
    take_over(edge, NEW if CONTROL else V4)
    need(edge.process.wait(55) == 0, "the old edge exits")
    time.sleep(1)
    need(ask(edge, "GET", "/ride")[1] == "00000000", "a read before the write takes effect")
    site.gates["/ride"].set()
    time.sleep(5)
    print(read := ask(edge, "GET", "/ride"))
    return int(read[1]) != 1


main(shows)
