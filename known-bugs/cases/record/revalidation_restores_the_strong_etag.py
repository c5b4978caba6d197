#!/usr/bin/env python3
"""F1491. An unpacked body keeps no validator that `if-range` takes (docs/protocol.md). Rig: cases/record.

Behind nginx, an app fetches a stored gzip, and revalidates it. As every cache does (RFC 9111 section 4.3.4), it takes
the 304's validators for its copy. It then fetches a range with them. The control leaves out the revalidation.
"""

import gzip
import re

from common import CONTROL, Backend, Edge, main
from fronts import TEXT, ask, nginx

FILE = gzip.compress(TEXT, mtime=0)


def get(self: Backend) -> None:
    is_fresh = '"v1"' in self.headers.get("if-none-match", "")
    first = int(self.headers["range"][6:-1]) if self.headers["if-range"] == '"v1"' else 0
    self.send_response(304 if is_fresh else 206 if first else 200)
    self.send_header("etag", '"v1"')
    if is_fresh:
        self.end_headers()
        return
    if first:
        self.send_header("content-range", f"bytes {first}-{len(FILE) - 1}/{len(FILE)}")
    self.send_header("content-encoding", "gzip")
    self.send_header("transfer-encoding", "chunked")
    self.end_headers()
    self.wfile.write(b"%x\r\n%s\r\n0\r\n\r\n" % (len(FILE) - first, FILE[first:]))


def tag_of(head: str) -> str:
    return re.findall(r"etag: (\S+)", head)[0]


def shows() -> bool:
    Backend.do_GET = get
    Edge(4433)
    port = nginx(8443, "proxy_http_version 1.1;")
    _, head, body, _ = ask(port, "/map")
    assert body in (TEXT, FILE)
    if not CONTROL:
        head = ask(port, "/map", "-H", f"if-none-match: {tag_of(head)}")[1]
    _, rest_head, rest, _ = ask(port, "/map", "-H", "range: bytes=5000-", "-H", f"if-range: {tag_of(head)}")
    print("the copy's tag is", tag_of(head), "and the range gets", rest_head[:10])
    return " 206" in rest_head[:14] and body[:5000] + rest != body


main(shows)
