#!/usr/bin/env python3
"""Over the TCP fallback, three unread downloads stop every other response until its time limit.

--control lets UDP through. --default-limits waits for the default limits instead of 8 s.
"""

import sys

import rig


def case():
    program = rig.driver("unread")
    backend = rig.Backend(lambda request: b"ordered" if request.path == "/order" else b"x" * 3_000_000)
    path = rig.Path(rig.Edge(backend), udp=rig.CONTROL)
    return rig.drive(program, path.address, 3, "/photo", *([] if "--default-limits" in sys.argv else [8]), timeout=400)


rig.main(case)
