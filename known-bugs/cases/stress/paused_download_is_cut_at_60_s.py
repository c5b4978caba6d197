#!/usr/bin/env python3
"""A route has `body_timeout = "10m"`. An HTTP/1.1 client pauses a download for 75 s, and finds it cut.

The control pauses for 45 s.
"""

import http.client

from rig import *


def test():
    edge = Edge(backend(), rest='[[route]]\nbody_timeout = "10m"')
    peer = tls(edge.port)
    peer.sendall(b"GET /bytes/50000000 HTTP/1.1\r\nhost: localhost\r\n\r\n")
    response = http.client.HTTPResponse(peer)
    response.begin()
    time.sleep(45 if CONTROL else 75)
    try:
        print(len(response.read()), "bytes")
    except (OSError, http.client.IncompleteRead) as error:
        print(repr(error))
        return True


main(test)
