#!/usr/bin/env python3
"""docs/reference/edge.md: "requests that accept an event stream are streams". Closing one cancels it at once.

A client closes the events that answer its POST. The control also puts that type in the request's `content-type`.
"""

import time

from rig import CONTROL, Backend, Edge, curl, main, need

closed = []


def answer(request):
    try:
        request.peer.sendall(
            b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n"
        )
        for _ in range(200):
            request.peer.sendall(b"9\r\ndata: 1\n\n\r\n")
            time.sleep(0.1)
    except OSError:
        closed.append(request)


def shows():
    events = ["-H", "accept: text/event-stream", *["-H", "content-type: text/event-stream"] * CONTROL]
    need(
        b"data: 1" in curl(Edge(Backend(answer)).url + "/chat", "-N", "-m2", "-d", "{}", *events).body, "no event came"
    )
    time.sleep(8)
    print("the closed POST", "was cancelled" if closed else "still runs after 8 s")
    return not closed


main(shows)
