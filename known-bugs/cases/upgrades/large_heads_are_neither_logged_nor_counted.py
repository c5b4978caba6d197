#!/usr/bin/env python3
"""Right: `access_log = true` "adds a line as each request ends" (docs/operations.md).

A request with 70 kB of cookies gets 431. The control's has 7 kB.
"""

import time

from rig import CONTROL, Backend, Edge, main, need


def shows():
    edge = Edge(Backend(), access_log=True)
    answer = edge.ask(headers={"cookie": "a=" + "x" * (7_000 if CONTROL else 70_000)})
    need(answer.status == (200 if CONTROL else 431), f"it got {answer}")
    time.sleep(1)
    lines = [line for line in edge.log.read_text().splitlines() if " access:" in line]
    names = ("larkwire_requests_total", "larkwire_refusals_total", "larkwire_responses_total")
    counts = [
        line for line in edge.admin("/metrics").splitlines() if line.startswith(names) and not line.endswith(" 0")
    ]
    print(f"status {answer.status}, access lines {lines}, counters above zero {counts}")
    return not lines


main(shows)
