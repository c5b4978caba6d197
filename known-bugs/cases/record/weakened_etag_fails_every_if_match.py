#!/usr/bin/env python3
"""F1492. A write with the `etag` that was just read as its `if-match` succeeds, as it did. Rig: cases/record.

Behind nginx, a backend sends a gzip in chunks, unasked. The control goes to the edge with no proxy.
`--old` uses the phone of 0.4.0.
"""

import gzip
import os
import re
import sys

from common import CONTROL, LARKWIRE, Backend, Edge, main
from fronts import TEXT, ask, nginx


def get(self: Backend) -> None:
    body = gzip.compress(TEXT, mtime=0)
    self.send_response(200)
    for field in ("etag", '"v1"'), ("content-encoding", "gzip"), ("transfer-encoding", "chunked"):
        self.send_header(*field)
    self.end_headers()
    self.wfile.write(b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))


def put(self: Backend) -> None:
    self.rfile.read(int(self.headers["content-length"]))
    self.send_response(200 if self.headers["if-match"] == '"v1"' else 412)
    self.send_header("content-length", "0")
    self.end_headers()


def shows() -> bool:
    Backend.do_GET, Backend.do_PUT = get, put
    Edge(4433)
    port = 4433 if CONTROL else nginx(8443, "proxy_http_version 1.1;")
    phone = os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else LARKWIRE
    tag = re.findall(r"etag: (\S+)", ask(port, "/profile", program=phone)[1])[0]
    code, head, _, _ = ask(port, "/profile", "-X", "PUT", "-d", "x", "-H", f"if-match: {tag}", program=phone)
    assert code == 0
    print(tag, head[:10])
    return " 412" in head[:14]


main(shows)
