#!/usr/bin/env python3
"""A healthy backend ends its receipts by closing the connection. Each payment is left in doubt.

--control gives the receipt a length.
"""

from rig import CONTROL, Backend, Edge, main, reply


def shows():
    edge = Edge(Backend(lambda it: it.peer.sendall(reply(201) if CONTROL else b"HTTP/1.0 201 X\r\n\r\nok")))
    print((paid := edge.pay()).text)
    return paid.verdict == "unknown"


main(shows)
