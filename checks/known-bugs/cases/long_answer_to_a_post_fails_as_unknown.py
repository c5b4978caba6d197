#!/usr/bin/env python3
"""Right: as with 0.6.0's edge, an app that was built then reads a POST's response of any length from an HTTP/1.1 backend.

An export of 70 MB is asked for with a POST, by 0.6.0's client if $LARKWIRE_0_6_0 names it. --control asks for 60 MB.
"""

import os

from rig import CA, CONTROL, LARKWIRE, Backend, Edge, command, main, reply

SIZE = (60 if CONTROL else 70) * 1_000_000


def shows():
    edge = Edge(Backend(lambda _: reply(200, bytes(SIZE))))
    client = os.environ.get("LARKWIRE_0_6_0", LARKWIRE)
    answer = command(client, "request", "--ca", CA, edge.url + "/export", "-d", "year=2026")
    print(f"exit {answer.code}, {len(answer.body)} of {SIZE} bytes {answer.error}")
    return len(answer.body) != SIZE


main(shows)
