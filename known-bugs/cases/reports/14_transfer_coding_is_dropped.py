#!/usr/bin/env python3
"""A request with `transfer-encoding: gzip, chunked` reaches the backend as gzip bytes with no label, and gets its 200.

RFC 9112 section 6.1 asks for 501, or else the coding must be undone. With --control the body is only chunked.
"""

import gzip

from rig import *


def case():
    backend, text = Backend(), b"cents=1250"
    client = Edge(backend).connect()
    coding, body = (b"chunked", text) if CONTROL else (b"gzip, chunked", gzip.compress(text))
    client.sendall(
        b"PUT /files/a HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: %s\r\n\r\n" % coding + chunk(body) + chunk(b"")
    )
    print("The client got", client.recv(4096).split(b"\r\n")[0])
    for request in backend.seen:
        labels = [request.headers.get(name, "") for name in ("transfer-encoding", "content-encoding")]
        print(f"The backend got {request.body} with the codings {labels}")
        return request.body != text and "gzip" not in "".join(labels)


main(case)
