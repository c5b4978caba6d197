#!/usr/bin/env python3
"""Right: a take-over fails no request.

A cached route's first write gets 503 if it reaches the old edge, on a connection that it still holds.
--control has no cache on that route.
"""

import rig
from kits.cache import TILES, Node


def shows():
    edge = Node(rig.Backend(), "[[route]]" if rig.CONTROL else TILES)
    phone = edge.connect()
    rig.need(edge.ask("/tiles/1", over=phone).status == 200, "a read")
    # Half a head keeps the old edge from closing the connection as idle.
    phone.sock.sendall(b"PUT /tiles/1 HTTP/1.1\r\n")
    edge.launch("--take-over")
    phone.sock.sendall(b"host: localhost\r\ncontent-length: 3\r\n\r\nnew")
    print(answer := rig.need(phone.sock.recv(1000), "the old edge hung up"))
    return not answer.startswith(b"HTTP/1.1 200")


rig.main(shows)
