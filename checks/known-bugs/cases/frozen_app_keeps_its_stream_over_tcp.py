#!/usr/bin/env python3
"""`client_silence` closes the stream of a phone that has gone. An app on TCP is frozen, while its kernel still answers.

--control uses HTTP/3.
"""

import signal
import subprocess
import time

from rig import CA, CONTROL, LARKWIRE, Backend, Edge, main, start, until, wait_until

closed = []


def answer(request):
    try:
        request.peer.sendall(
            b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n"
            b"7\r\nid: 0\n\n\r\n"
        )
        request.peer.recv(1)
    finally:
        closed.append(request)


def shows():
    backend = Backend(answer)
    edge = Edge(backend, '[[route]]\nclient_silence = "4s"')
    transport = [] if CONTROL else ["--tcp-only"]
    app = start(
        LARKWIRE, "request", f"{edge.url}/offers", "--ca", CA, "--subscribe", *transport, stdout=subprocess.PIPE
    )
    wait_until(lambda: backend.seen, "the stream did not open")
    time.sleep(1)
    app.send_signal(signal.SIGSTOP)
    return not until(lambda: closed, 15)


main(shows)
