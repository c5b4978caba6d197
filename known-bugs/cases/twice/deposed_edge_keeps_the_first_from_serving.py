#!/usr/bin/env python3
"""docs/operations.md: "If either edge dies meanwhile, the other goes on."

Three edges overlap, and the first two have slow writes. The second pauses for 13 s and is left behind. The third then
dies. Both others live and hold the port, and neither takes connections. --control has no pause. --old uses 0.4.0.
"""

import signal

from kit import *


def shows() -> bool:
    binary = V4 if "--old" in sys.argv else NEW
    site = Site()
    edge = cached_edge(site, binary)
    hold(edge, site, "/first")
    second = take_over(edge, binary)
    hold(edge, site, "/second")
    third = take_over(edge, binary)
    if not CONTROL:
        second.send_signal(signal.SIGSTOP)
    time.sleep(13)
    second.send_signal(signal.SIGCONT)
    time.sleep(2)
    need(ask(edge, "GET", "/tile")[0] == 200, "the third edge serves")
    third.kill()
    time.sleep(1)
    restarted = edge.launch("--take-over") if "--restart" in sys.argv else None
    print(read := ask(edge, "GET", "/tile", 20), "a new edge's exit:", restarted and restarted.poll())
    need(edge.process.poll() is None, "the first edge lives")
    print(*edge.log.read_text().splitlines()[-2:], sep="\n")
    site.gates["/first"].set()
    site.gates["/second"].set()
    return read[0] != 200


main(shows)
