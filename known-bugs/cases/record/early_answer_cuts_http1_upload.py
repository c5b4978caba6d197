#!/usr/bin/env python3
"""An HTTP/1.1 client's upload to an HTTP/2 backend that answers early is cut short, while the client gets a whole 200.

There is no fault.  A Node h2c backend answers 200 with a content-length at once, and goes on reading.  The client
(Python's http.client) writes all of its 2 MB, reads the response, and keeps its connection open.
--control has the backend leave the content-length out.  $SIZE sets the upload's size."""

import http.client
import ssl

from lib import *


def test():
    backend("0", PORT + 4)
    edge("edge", PORT, f'[pool.api]\nbackends=["h2c://127.0.0.1:{PORT + 6}"]\n[[route]]\npath="/"')
    size, kept = int(os.environ.get("SIZE", "2_000_000")), []
    for n in range(10):
        c = http.client.HTTPSConnection(
            "127.0.0.1", PORT, context=ssl.create_default_context(cafile=D / "cert.pem"), timeout=20
        )
        kept.append(c)
        c.request(
            "PUT",
            "/photo",
            b"x" * size,
            {"x-do": json.dumps({"op": str(n), "size": 50, "early": True, "mode": "chunk" if CONTROL else "len"})},
        )
        r = c.getresponse()
        if (r.status, len(r.read())) != (200, 50):
            raise RuntimeError("no success")
    wait_for(lambda: len(runs("body")) == 10)
    got = [r["got"] for r in runs("body")]
    print(
        f"10 uploads of {size} bytes got a whole 200.  The backend received",
        got,
        "and these reset codes:",
        {r["reset"] for r in runs("body")},
    )
    return any(n != size for n in got)


main(test)
