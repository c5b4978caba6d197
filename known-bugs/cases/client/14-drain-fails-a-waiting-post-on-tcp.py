#!/usr/bin/env python3
"""Over the TCP fallback, a graceful drain leaves a POST that was waiting for a stream as outcome unknown.

The app has 300 POSTs open, each of which takes 2 s, when its edge gets SIGTERM. --control has 200, so none waits.
"""

import time

import rig


def case():
    def answer(request):
        time.sleep(0 if request.path == "/sync/0" else 2)
        return b""

    def drain():
        while len(backend.seen) < 2:
            time.sleep(0.05)
        time.sleep(1)
        next(path for path in paths if path.connections).edge.process.terminate()

    program, backend, count = rig.driver("many_posts"), rig.Backend(answer), 200 if rig.CONTROL else 300
    paths = [rig.Path(rig.Edge(backend), udp=False) for _ in range(2)]
    rig.thread(drain)
    shown = rig.drive(program, ",".join(path.address for path in paths), count)
    print(f"the backend ran {len(backend.seen) - 1} of {count}")
    return shown


rig.main(case)
