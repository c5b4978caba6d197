#!/usr/bin/env python3
"""F3195 by other inputs. Right: a new edge that can use none of a route's backends, while the old one can, does not take over.

A reload changes `workers`. In one it also renames the pool and mistypes the port. In the other it moves the pool to the
backend's TLS port, and leaves `http://`. --control makes both changes without the slips.
"""

import subprocess
import time

from rig import CONTROL, LARKWIRE, Backend, Edge, curl, main, need, port


def shows():
    plain, secure = Backend(), Backend(tls=True)
    typed = plain.url if CONTROL else f"http://127.0.0.1:{port()}"
    moved = f'{secure.url.replace("http", "https")}"]\nca = "ca.pem"' if CONTROL else f'{secure.url}"]'
    changes = {
        "renamed": lambda text: text.replace("pool.main", "pool.api").replace(plain.url, typed),
        "scheme": lambda text: text.replace(f'{plain.url}"]', moved),
    }
    statuses = []
    for name, change in changes.items():
        edge = Edge(plain)
        need(curl(edge.url).status == 200, "the old edge serves")
        edge.config.write_text(change(edge.config.read_text().replace("workers = 1", "workers = 2")))
        with edge.log.open("a") as log:
            code = subprocess.call([LARKWIRE, "edge", "--config", edge.config, "--reload"], stdout=log, stderr=log)
        time.sleep(2)
        statuses.append((answer := curl(edge.url)).status)
        print(f"{name}: the reload exits with {code}, and then: {answer.text}")
    return statuses != [200, 200]


main(shows)
