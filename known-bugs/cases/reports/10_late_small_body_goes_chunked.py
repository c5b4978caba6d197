#!/usr/bin/env python3
"""A small body with no declared length is not read first if it comes 100 ms after its head, as after one lost packet.

It then goes to the backend in chunks. Django under gunicorn takes that for an empty body and answers 200, and so does
this backend. Over HTTP/2 a length is optional, and Node's client sends none. With --control the body is not late.
"""

from rig import *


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
        frame(0, 1, 1, b"note=hello"),
    )
    for piece in [head + body] if CONTROL else [head, body]:
        client.sendall(piece)
        time.sleep(0.3)
    time.sleep(1)
    headers = backend.seen[0].headers
    framing = {name: headers[name] for name in ("content-length", "transfer-encoding") if name in headers}
    print(
        f"A body of 10 bytes reached the backend with {framing}. Django reads {headers.get('content-length', 0)} bytes of it"
    )
    return headers.get("content-length") != "10"


main(case)
