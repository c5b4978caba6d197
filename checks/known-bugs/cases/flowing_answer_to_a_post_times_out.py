#!/usr/bin/env python3
"""Right: as with 0.6.0's edge, a POST's response that never stalls reaches an app that was built then, however long it takes.

The backend reads the POST, answers at once, and sends a line every 0.2 s for 6 s. The app's timeout is 3 s, for the head
and for a stall (75 s by default). It is 0.6.0's client if $LARKWIRE_0_6_0 names it. --control sends for 1 s.
"""

import os
import time

from rig import CA, CONTROL, LARKWIRE, Backend, Edge, command, main

LINES = 5 if CONTROL else 30


def answer(request):
    request.peer.sendall(b"HTTP/1.1 200 X\r\ncontent-type: application/x-ndjson\r\ntransfer-encoding: chunked\r\n\r\n")
    for _ in range(LINES):
        request.peer.sendall(b"3\r\n{}\n\r\n")
        time.sleep(0.2)
    return b"0\r\n\r\n"


def shows():
    edge = Edge(Backend(answer))
    client = os.environ.get("LARKWIRE_0_6_0", LARKWIRE)
    got = command(client, "request", "--ca", CA, edge.url + "/chat", "-d", "a question", "--timeout", 3)
    print(got.text)
    return got.body != b"{}\n" * LINES


main(shows)
