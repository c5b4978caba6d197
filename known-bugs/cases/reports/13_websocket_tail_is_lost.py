#!/usr/bin/env python3
"""What a WebSocket's client sent before it closed its sending side is lost, if the backend is behind and writes anything.

The client sends 2 MB, shuts its side and goes on reading. The backend reads at 2 MB/s and sends a heartbeat every 50 ms.
Without the edge all of it arrives. With --control the client keeps its side open.
"""

from rig import *


def case():
    received = [0]

    def answer(request):
        peer = request.peer
        peer.sendall(b"HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n")

        def beat():
            try:
                while True:
                    peer.sendall(b"\x81\4beat")
                    time.sleep(0.05)
            except OSError:
                pass

        background(beat)
        while data := peer.recv(20_000):
            received[0] += len(data)
            time.sleep(0.01)

    client, head = Edge(Backend(answer)).connect(), b""
    client.sendall(
        b"GET /sync HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\nupgrade: websocket\r\n"
        b"sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    )
    while not head.endswith(b"\r\n\r\n"):
        head += client.recv(1)
    assert b" 101 " in head, head
    messages = (b"\x82\xfe" + (50_000).to_bytes(2, "big") + bytes(4 + 50_000)) * 40 + b"\x88\x80" + bytes(4)
    client.sendall(messages)
    if not CONTROL:
        socket.socket.shutdown(client, socket.SHUT_WR)
    time.sleep(6)
    print(f"The backend got {received[0]} of {len(messages)} bytes")
    return received[0] < len(messages)


main(case)
