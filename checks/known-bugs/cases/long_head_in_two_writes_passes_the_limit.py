#!/usr/bin/env python3
"""docs/reference/edge.md: a request with over 64 KiB of headers "gets 431".

An HTTP/1.1 head of 66,000 bytes comes in two writes, and reaches the backend. --control sends it in one.
"""

import socket
import ssl
import time

from rig import CONTROL, Backend, Edge, main

HEAD = b"GET / HTTP/1.1\r\nhost: localhost\r\nx-note: ".ljust(66_000 - 4, b"a") + b"\r\n\r\n"


def shows():
    edge, tls = Edge(backend := Backend()), ssl.create_default_context(cafile="ca.pem")
    with tls.wrap_socket(socket.create_connection(("127.0.0.1", edge.port)), server_hostname="localhost") as client:
        for piece in [HEAD] if CONTROL else [HEAD[:1000], HEAD[1000:]]:
            time.sleep(0.5)
            client.sendall(piece)
        print(status := client.recv(12), "and the backend got", len(backend.seen))
    return not status.endswith(b"431")


main(shows)
