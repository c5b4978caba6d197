#!/usr/bin/env python3
"""A backend sends a last message and a Close, and closes its socket, while the client is sending. The edge drops both.

The backend and the clients are plain sockets that speak WebSocket frames. Clients send 100 bytes a millisecond and read at once.
The same clients are first run with no edge. --control has each client send one message only.
"""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor

from common import *

LAST = b"\x81\x0dride is ended" + b"\x88\x02\x03\xe8"
COUNT = 1500
BACKEND = f"""
import base64, contextlib, hashlib, re, socket, sys, threading, time
def serve(peer):
    with contextlib.suppress(OSError), peer:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if not (found := re.search(rb"sec-websocket-key: (\\S+)", peer.recv(65536))):
            return peer.sendall(b"HTTP/1.1 200 OK\\r\\ncontent-length: 0\\r\\nconnection: close\\r\\n\\r\\n")
        accept = base64.b64encode(hashlib.sha1(found[1] + b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest())
        peer.sendall(b"HTTP/1.1 101 X\\r\\nconnection: upgrade\\r\\nupgrade: websocket\\r\\nsec-websocket-accept: %s\\r\\n\\r\\n" % accept)
        peer.recv(65536), time.sleep(0.05), peer.sendall({LAST!r})
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])), backlog=512)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()
"""


def client(number, tls):
    peer = socket.create_connection(("127.0.0.1", number), timeout=10)
    peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with tls.wrap_socket(peer, server_hostname="localhost") if tls else peer as peer:
        peer.sendall(
            b"GET /ride HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\nupgrade: websocket\r\n"
            b"sec-websocket-version: 13\r\nsec-websocket-key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
        )
        need(peer.recv(65536).startswith(b"HTTP/1.1 101"), "no upgrade")
        peer.setblocking(False)
        got, sends, deadline = b"", 1 if CONTROL else 10**6, time.monotonic() + 10
        while got != LAST:
            need(time.monotonic() < deadline, "the connection did not end")
            with contextlib.suppress(OSError):
                (sends := sends - 1) < 0 or peer.send(b"\x82\xe4\0\0\0\0" + b"x" * 100)
            try:
                got += (data := peer.recv(65536))
                if not data:
                    break
            except (BlockingIOError, ssl.SSLWantReadError):
                time.sleep(0.001)
            except OSError:
                break
        return got != LAST


def shows():
    start(sys.executable, script("backend.py", BACKEND), number := port())
    listening(number)
    edge, lost = Edge(f"http://127.0.0.1:{number}"), {}
    for name, target in [("direct", (number, None)), ("edge", (edge.port, ssl.create_default_context(cafile=CA)))]:
        with ThreadPoolExecutor(16) as pool:
            lost[name] = sum(pool.map(lambda _: client(*target), range(COUNT)))  # noqa: B023
        print(f"{name}: {lost[name]} of {COUNT} clients never got the last message")
    need(lost["direct"] == 0, "messages were lost with no edge")
    return lost["edge"] > 0


main(shows)
