#!/usr/bin/env python3
"""An HTTP/1.1 client sends a POST just before a drain begins. Its link takes 2 s, and the edge has closed the connection by then.

--control takes 0.2 s.
"""

import http.client

from common import *


def shows():
    relay = TcpRelay(edge := Edge(till()[0]), number := port())
    client = http.client.HTTPSConnection("127.0.0.1", number, context=ssl.create_default_context(cafile=CA))
    client.request("GET", "/")
    client.getresponse().read()
    relay.delay = 0.2 if CONTROL else 2
    client.request("POST", "/rides", b"to=airport")
    edge.process.terminate()
    try:
        return client.getresponse().status != 201
    except OSError as failure:
        print(repr(failure))
        return True


main(shows)
