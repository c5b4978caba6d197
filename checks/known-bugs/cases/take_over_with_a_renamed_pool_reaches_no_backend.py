#!/usr/bin/env python3
"""Right: a new edge that cannot reach a route's backends, which the old edge reaches, exits with 1 and changes nothing.

A reload changes `workers`, renames the only pool, and has a wrong port for its backend. --control keeps the name.
"""

import time

from kits.operators import put, reload
from rig import CONTROL, Backend, Edge, curl, main, need, port


def shows():
    edge = Edge(backend := Backend(), 'health_path = "/health"\n[[route]]')
    need(curl(edge.url).status == 200, "the old edge serves")
    settings = edge.config.read_text().replace("workers = 1", "workers = 2")
    settings = settings.replace(backend.url, f"http://127.0.0.1:{port()}")
    put(edge.config.name, settings if CONTROL else settings.replace("pool.main", "pool.rides"))
    print("the reload exits with", reload(edge))
    time.sleep(2)
    print("afterwards:", (answer := curl(edge.url)).text)
    return answer.status != 200


main(shows)
