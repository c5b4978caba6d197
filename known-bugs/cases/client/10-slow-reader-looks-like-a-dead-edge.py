#!/usr/bin/env python3
"""Over the TCP fallback, an app that reads a download slowly makes the client take a healthy edge for dead.

Its event stream then ends in an error. --control reads the download at once.
"""

import time

import rig


def case():
    def answer(request):
        if request.path == "/audio":
            return b"a" * 1_500_000
        request.wfile.write(
            b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n9\r\ndata: 1\n\n\r\n"
        )
        time.sleep(10)
        request.wfile.write(b"9\r\ndata: 2\n\n\r\n0\r\n\r\n")

    program = rig.driver("slow_reader")
    return rig.drive(
        program, rig.Path(rig.Edge(rig.Backend(answer)), udp=False).address, "fast" if rig.CONTROL else "slow"
    )


rig.main(case)
