#!/usr/bin/env python3
"""A body of 8 KiB with no declared length, which is no form, JSON or XML, goes to the backend in chunks.

Django under gunicorn takes that for an empty body and answers 200. Over HTTP/2 a length is optional, and Node's client sends
none. With --control the body has 1 KiB.
"""

from rig import *

SIZE = 1024 if CONTROL else 8192


def frame(kind, flags, stream, payload):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def case():
    backend = Backend()
    edge = Edge(backend)
    context = ssl.create_default_context(cafile=CA)
    context.set_alpn_protocols(["h2"])
    tcp = socket.create_connection(("127.0.0.1", edge.port))
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client = context.wrap_socket(tcp, server_hostname="localhost")
    fields = [(b":method", b"POST"), (b":scheme", b"https"), (b":authority", b"localhost"), (b":path", b"/notes")]
    block = b"".join(bytes([0, len(name)]) + name + bytes([len(value)]) + value for name, value in fields)
    head, body = (
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(1, 4, 1, block),
        frame(0, 1, 1, b"x" * SIZE),
    )
    for piece in head, body:
        client.sendall(piece)
        time.sleep(0.3)
    while not backend.seen:
        time.sleep(0.1)
    headers = backend.seen[0].headers
    framing = {name: headers[name] for name in ("content-length", "transfer-encoding") if name in headers}
    print(
        f"A body of {SIZE} bytes reached the backend with {framing}. Django reads {headers.get('content-length', 0)} bytes of it"
    )
    return headers.get("content-length") != str(SIZE)


main(case)
