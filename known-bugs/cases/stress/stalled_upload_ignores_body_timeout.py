#!/usr/bin/env python3
"""A route has `body_timeout = "2s"`. An upload of over 4 KiB stops after 3 bytes. It lasts until `head_timeout`, gets
504 "the backend did not answer in time", and counts as a failure of the backend.

The control declares 100 bytes.
"""

from rig import *


def test():
    edge = Edge(backend(), rest='[[route]]\nbody_timeout = "2s"\nhead_timeout = "12s"')
    began = time.monotonic()
    result = http1(
        edge.port, b"POST / HTTP/1.1\r\nhost: localhost\r\ncontent-length: %d\r\n\r\nabc" % (100 if CONTROL else 100000)
    )
    seconds = time.monotonic() - began
    print(f"{result} after {seconds:.1f} s; failures of the backend: {edge.metric('backend_failures'):.0f}")
    return seconds > 6


main(test)
