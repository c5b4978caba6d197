#!/usr/bin/env python3
"""Right: `[http]` answers throughout a take-over.

A long request keeps the first edge alive after a reload. A second reload's edge must wait for it, and meanwhile redirects
are asked for. --control leaves the second reload out.
"""

import time

from kits.operators import put, reload
from rig import CONTROL, Backend, Edge, command, curl, in_background, main, need, port, reply, wait_until


def shows():
    backend, plain = Backend(lambda _: (time.sleep(25), reply())[1]), port()
    edge = Edge(backend, top=f'http.listen = "127.0.0.1:{plain}"')
    settings = edge.config.read_text()
    in_background(curl, edge.url + "/report", "-d", "slow")
    wait_until(lambda: backend.seen, "the long request")
    put(edge.config.name, settings.replace("workers = 1", "workers = 2"))
    need(reload(edge) == 0, "the first reload")
    if not CONTROL:
        put(edge.config.name, settings)
        in_background(reload, edge)
    time.sleep(2)
    statuses = [command("curl", "-sSi", "--max-time", 1, f"http://127.0.0.1:{plain}/").status for _ in range(16)]
    print(statuses.count(None), "of 16 got no answer within 1 s")
    return None in statuses


main(shows)
