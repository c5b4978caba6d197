#!/usr/bin/env python3
"""After a take-over the old edge hangs with work open, and the new one dies. A restart does not get the port.

--control lets the old edge run.
"""

import signal
import subprocess
import time

from rig import CONTROL, LARKWIRE, Backend, Edge, curl, in_background, main, need, reply, start, until, wait_until


def shows():
    edge = Edge(backend := Backend(lambda it: (it.method == "POST" and time.sleep(55)) or reply()))
    in_background(curl, edge.url, "-d", "slow")
    wait_until(lambda: backend.seen, "the write did not arrive")
    words = [LARKWIRE, "edge", "--config", edge.config, "--take-over"]
    need((new := start(*words, stdout=subprocess.PIPE)).stdout.readline(), "the new edge did not start")
    if not CONTROL:
        edge.process.send_signal(signal.SIGSTOP)
    new.kill()
    new.wait()
    start(*words)
    return not until(lambda: curl(edge.url, "-m", 2).status == 200, 30, 1)


main(shows)
