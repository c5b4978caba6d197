#!/usr/bin/env python3
"""While a WebSocket's client is behind in reading, nothing that it sends reaches the backend.

The backend reads all the time, and writes from another thread. One client sends a batch before it reads the echoes, and
deadlocks. Another sends 20 short messages while a large snapshot waits, and then leaves: none of them arrives.
With --control the backend writes nothing.
"""

import queue

from rig import *


def frame(payload):
    return b"\x82\xfe" + len(payload).to_bytes(2, "big") + bytes(4) + payload


def case():
    received = {}

    def answer(request):
        peer, outbox = request.peer, queue.Queue()
        peer.sendall(b"HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\r\n")

        def write():
            try:
                while not CONTROL:
                    peer.sendall(outbox.get())
            except OSError:
                pass

        background(write)
        received[request.target] = 0
        if request.target == "/snapshot":
            outbox.put(b"\x82\x7f" + (30_000_000).to_bytes(8, "big") + bytes(30_000_000))
        while data := peer.recv(65536):
            received[request.target] += len(data)
            if request.target == "/echo":
                outbox.put(data)

    edge = Edge(Backend(answer))

    def open_socket(path):
        client, head = edge.connect(), b""
        client.sendall(
            f"GET {path} HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\nupgrade: websocket\r\n"
            "sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n".encode()
        )
        while not head.endswith(b"\r\n\r\n"):
            head += client.recv(1)
        assert b" 101 " in head, head
        client.settimeout(10)
        return client

    client, is_stuck = open_socket("/echo"), False
    try:
        for _ in range(1000):
            client.sendall(frame(bytes(50_000)))
    except TimeoutError:
        is_stuck = True
    print(f"A batch of 50 MB is stuck for 10 s: {is_stuck}. The backend has {received['/echo']} bytes")
    client.close()

    client = open_socket("/snapshot")
    time.sleep(1.5)
    for _ in range(20):
        client.sendall(frame(bytes(200)))
        time.sleep(0.05)
    time.sleep(3)
    client.close()
    time.sleep(1)
    arrived = received["/snapshot"] // len(frame(bytes(200)))
    print(f"Of 20 messages sent at least 3 s before the client left, {arrived} arrived")
    return is_stuck or arrived < 20


main(case)
