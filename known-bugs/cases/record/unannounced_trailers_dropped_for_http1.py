#!/usr/bin/env python3
"""An HTTP/1.1 client says `te: trailers`, and the backend sends a trailer that it has not announced, as gRPC servers do.  --control: it is announced."""

from lib import *


def test():
    node(
        "b",
        "http.createServer((q, s) => { if (ANNOUNCES) s.setHeader('trailer', 'x-error'); s.write('half'); s.addTrailers({'x-error': 'export failed'}); s.end(); }).listen(PORT, '127.0.0.1');".replace(
            "ANNOUNCES", str(int(CONTROL))
        ),
        PORT + 2,
    )
    edge("e", PORT, f'[pool.p]\nbackends=["http://127.0.0.1:{PORT + 2}"]\n[[route]]\npath="/"')
    seen = {
        v: "export failed" in curl(PORT, "/", v, "-H", "te: trailers", "-D", "-")[2] for v in ("--http2", "--http1.1")
    }
    print(seen)
    if not seen["--http2"]:
        raise RuntimeError("the backend sent no trailer")
    return not seen["--http1.1"]


main(test)
