#!/usr/bin/env python3
"""Over the TCP fallback, a download that is flowing is killed 9 s after a short stall of the link.

The downlink carries 800 kbit/s, and stalls once for 1.5 s. --control leaves the stall out.
"""

import time

import rig


def case():
    size = 2_500_000
    path = rig.Path(rig.Edge(rig.Backend(lambda request: b"m" * size)), udp=False, down=100_000)

    def stall():
        time.sleep(4)
        path.tcp = False
        time.sleep(1.5)
        path.tcp = True

    if not rig.CONTROL:
        rig.thread(stall)
    result = rig.request(f"https://{path.address}/offline-map")
    print(result.text)
    assert result.first.startswith("HTTP/2")
    return len(result.body) != size


rig.main(case)
