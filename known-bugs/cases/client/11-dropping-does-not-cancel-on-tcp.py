#!/usr/bin/env python3
"""Over the TCP fallback, dropping a response does not cancel its request: all of the upload still reaches the backend.

The backend sends its head at once, as one that reports progress does. --control lets UDP through.
"""

import socket
import types

import rig


def case():
    backend, uploads = types.SimpleNamespace(port=rig.port()), []
    listener = socket.create_server(("127.0.0.1", backend.port))

    def serve(peer):
        with peer, peer.makefile("rb") as stream:
            first = stream.readline()
            while stream.readline() not in (b"\r\n", b""):
                pass
            if not first.startswith(b"POST"):
                return peer.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
            peer.sendall(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n8\r\nstarted\n\r\n")
            got = 0
            try:
                while size := int(stream.readline(), 16):
                    got += len(stream.read(size + 2)) - 2
            except (OSError, ValueError):
                return uploads.append(("reset after", got))
            uploads.append(("whole", got))
            peer.sendall(b"0\r\n\r\n")

    rig.thread(lambda: [rig.thread(serve, listener.accept()[0]) for _ in iter(int, 1)])
    program = rig.driver("cancel_upload")
    rig.drive(program, rig.Path(rig.Edge(backend), udp=rig.CONTROL).address)
    print("the backend:", uploads)
    assert uploads
    return uploads[0][1] > 100_000


rig.main(case)
