#!/usr/bin/env python3
"""Over the TCP fallback, pausing a response that comes in small writes ends the connection, and an unrelated POST with it.

The backend writes a CSV export row by row: 50,000 rows of 40 bytes. --control lets UDP through.
"""

import time

import rig


def case():
    def answer(request):
        if request.path == "/order":
            time.sleep(7.5)
            return b"ordered"
        request.wfile.write(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n")
        for row in range(50_000):
            request.wfile.write(b"28\r\n%039d\n\r\n" % row)
            time.sleep(0.00005)
        request.wfile.write(b"0\r\n\r\n")

    program = rig.driver("paused_rows")
    return rig.drive(program, rig.Path(rig.Edge(rig.Backend(answer)), udp=rig.CONTROL).address)


rig.main(case)
