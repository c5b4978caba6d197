#!/usr/bin/env python3
"""Right: a take-over ends WebSockets, spread over 10 s, so the old edge exits soon, as in 0.6.0.

A backend has closed a WebSocket and its socket. The client is asleep, and does not close its side. Then a new edge takes
over. --control has the client close.
"""

import socket
import ssl
import subprocess
import time

from rig import CONTROL, LARKWIRE, Backend, Edge, main, need, start, until


def answer(request):
    request.peer.sendall(b"HTTP/1.1 101 X\r\nupgrade: websocket\r\nconnection: upgrade\r\n\r\n\x88\x00")


def shows():
    edge = Edge(Backend(answer))
    tcp = socket.create_connection((edge.host, edge.port))
    client = ssl.create_default_context(cafile="ca.pem").wrap_socket(tcp, server_hostname="localhost")
    client.sendall(b"GET /chat HTTP/1.1\r\nhost: localhost\r\nupgrade: websocket\r\nconnection: upgrade\r\n\r\n")
    need(client.recv(12) == b"HTTP/1.1 101", "no switch of protocols")
    time.sleep(1)
    if CONTROL:
        client.close()
    new = start(LARKWIRE, "edge", "--config", edge.config, "--take-over", stdout=subprocess.PIPE)
    need(new.stdout.readline(), "no take-over")
    began = time.monotonic()
    has_left = until(lambda: edge.process.poll() is not None, 75)
    print(f"the old edge {'left' if has_left else 'is still there'} after {time.monotonic() - began:.0f} s")
    return time.monotonic() - began > 25


main(shows)
