#!/usr/bin/env python3
"""The log's reader is behind. A payment is reported as in doubt, the edge is killed, and no line names the key.

--control has a reader that keeps up.
"""

import contextlib
import os
import subprocess
import time

from rig import CONTROL, LARKWIRE, Backend, Edge, key, main, need, start


def shows():
    edge = Edge(Backend(lambda _: None))
    edge.stop()
    reader, writer = os.pipe()
    process = start(LARKWIRE, "edge", "--config", edge.config, stdout=subprocess.PIPE, stderr=writer)
    need(process.stdout.readline(), "the edge did not start")
    time.sleep(1)
    if not CONTROL:
        filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(filler, b"\n")
        os.close(filler)
    answer = edge.pay(value := key())
    need(edge.doubts(), f"no doubt: {answer.text}")
    time.sleep(1)
    process.kill()
    process.wait()
    os.close(writer)
    with open(reader) as log:
        return value not in log.read()


main(shows)
