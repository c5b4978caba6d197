#!/usr/bin/env python3
"""A container's first process is a shell that starts the edge. A reload that needs a new edge ends the container.

--control makes the edge itself the first process.
"""

import time

from rig import CONTROL, LARKWIRE, Edge, await_port, curl, main, need, run, start, till


def shows():
    edge = Edge(till())
    edge.stop()
    init = [] if CONTROL else ["sh", "-c", '"$@"; exit', "init"]
    words = [LARKWIRE, "edge", "--config", edge.config]
    await_port(edge.port, container := start("unshare", "--pid", "--fork", "--mount-proc", *init, *words))
    time.sleep(1)
    edge.config.write_text(edge.config.read_text().replace("workers = 1", "workers = 2"))
    first = run("pgrep", "-P", container.pid).split()[0].decode()
    need(start("nsenter", "--target", first, "--pid", "--mount", *words, "--reload").wait(30) == 0, "the reload failed")
    time.sleep(15)
    print((answer := curl(edge.url)).text)
    return answer.status != 201


main(shows)
