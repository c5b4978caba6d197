#!/usr/bin/env python3
"""One call of an earlier release's phone pays once behind HAProxy, in a fleet of this release with two regions.

The connection from the first region's proxy to its edge breaks once, while the backend works. --control uses this release's client.
"""

import time

from common import CONTROL, NEW, V1, V2, V3, Backend, Relay, haproxy, main, need, phone, ran_twice, two_regions


def shows():
    backend = Backend()
    near, far = two_regions(backend)
    for name, binary in [("0.4.0", NEW)] if CONTROL else [("0.1.0", V1), ("0.2.0", V2), ("0.3.0", V3)]:
        wire, way, far_proxy = Relay(near.port), Relay(), haproxy([far])

        def once(_):
            backend.after, way.target = lambda _: None, far_proxy  # noqa: B023
            time.sleep(0.5)
            wire.cut()  # noqa: B023
            time.sleep(0.2)

        backend.after = once
        print(name, phone([haproxy([wire]), way], name, *["--keyed"] * (binary != V1), binary=binary))
        need(backend.charges[name] or not CONTROL, "a first payment")
    return ran_twice(backend)


main(shows)
