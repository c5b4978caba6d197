#!/usr/bin/env python3
"""2,000 TCP connections that send nothing are each charged 192 KiB. They fill a 256 MiB budget, so new phones are refused.

The control has 500.
"""

from rig import *


def test():
    edge = Edge(backend(), 'memory_budget = "256MiB"')
    bare = [socket.create_connection(("127.0.0.1", edge.port)) for _ in range(500 if CONTROL else 2000)]
    time.sleep(1)
    phones, statuses = [], []
    for _ in range(6):
        try:
            phones.append(Http3(edge.port))
            statuses.append(phones[-1].fetch("GET", "/ride")[0])
        except OSError as error:
            statuses.append(type(error).__name__)
    print(f"beside {len(bare)} bare connections, new phones got {statuses}")
    return set(statuses) != {200}


main(test)
