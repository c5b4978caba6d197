#!/usr/bin/env python3
"""An older latest value runs last only if it was cancelled, ended as unknown, or is `SafeToRunLate`.

nginx has two edges upstream. The backend is slow once, so nginx times out and, by default, sends the PUT to the other edge.
With `--page` it has one edge, and `error_page 504 /50x.html` with no such file. The control has one edge and no page.
"""

import asyncio
import os
import sys
import time
from pathlib import Path

from common import CONTROL, RUNS, Backend, Edge, main
from fronts import nginx

APPLIED = []


def put(self):
    value = self.rfile.read(int(self.headers["content-length"]))
    RUNS["put"] += 1
    time.sleep(5 if RUNS["put"] == 1 else 0)
    APPLIED.append(value)
    self.send_response(204)
    self.end_headers()


async def play():
    sys.path.insert(0, os.environ["BINDINGS"] + "/python")
    from larkwire import Client, Config, Request

    Backend.do_PUT = put
    Edge(4433), Edge(4434)
    page = "error_page 500 502 503 504 /50x.html; location = /50x.html { root html; }" * ("--page" in sys.argv)
    second = "" if CONTROL or page else "server 127.0.0.1:4434;"
    lines = f"proxy_http_version 1.1; proxy_read_timeout 2s; {page}"
    nginx(8443, lines, "https://edges", f"upstream edges {{ server 127.0.0.1:4433; {second} }}")
    client = Client(Config(edges=["127.0.0.1:8443"], server_name="api.test", root_pem=Path("cert.pem").read_text()))
    ends = []
    for value in b"old", b"new":
        try:
            request = Request(url="https://api.test/position", method="PUT", body=value, latest="position")
            ends.append((await client.send(request)).head.status)
        except Exception as error:  # noqa: BLE001
            ends.append(type(error).__name__)
    await asyncio.sleep(5)
    print("the app got", ends, "and the backend applied", APPLIED)
    assert ends[1] == 204
    return APPLIED[-1] == b"old" and "Unknown" not in str(ends[0])


main(lambda: asyncio.run(play()))
