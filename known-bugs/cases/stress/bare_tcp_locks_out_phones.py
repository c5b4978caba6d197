#!/usr/bin/env python3
"""2,000 TCP connections that send nothing are each charged 192 KiB. They fill a 256 MiB budget, so a new phone is refused.

The control has 500.
"""

from rig import *


def test():
    edge = Edge(backend(), 'memory_budget = "256MiB"')
    bare = [socket.create_connection(("127.0.0.1", edge.port)) for _ in range(500 if CONTROL else 2000)]
    time.sleep(1)
    try:
        status, _ = Http3(edge.port).fetch("GET", "/ride")
    except OSError as error:
        status = repr(error)
    print(f"beside {len(bare)} bare connections, a new phone got {status}")
    return status != 200


main(test)
