#!/usr/bin/env python3
"""F1410. Outcomes are the same over HTTP/3 and HTTP/2, and a backend's 503 is not retried. Rig: cases/record.

A new phone whose UDP is blocked writes latest values to an edge of 0.3.0, through a balancer that passes TLS through.
The control leaves out the `latest` name.
"""

import asyncio
import os
from pathlib import Path

import common
from apps import client, end_of
from common import CONTROL, RUNS, Backend, Edge, main
from fronts import start


def put(self: Backend) -> None:
    self.rfile.read(int(self.headers["content-length"]))
    RUNS[self.path] += 1
    self.send_response(int(self.path[1:]))
    self.send_header("content-length", "0")
    self.end_headers()


async def play() -> bool:
    Backend.do_PUT, common.LARKWIRE = put, os.environ["LARKWIRE_0_3_0"]
    Edge(4433)
    Path("tcp.cfg").write_text("listen all\n mode tcp\n bind 127.0.0.1:8443\n server edge 127.0.0.1:4433\n")
    app = client(f"127.0.0.1:{start(8443, 'haproxy', '-n', '100', '-f', 'tcp.cfg')}")
    from larkwire import Request

    statuses, ends, name = [200, 200, 200, 503], [], None if CONTROL else "position"
    for status in statuses:
        terms = {"latest": name, "safe_to_run_late": True, "timeout_ms": 5000}
        ends.append(await end_of(app.send(Request(url=f"https://api.test/{status}", method="PUT", body=b"v", **terms))))
    print(*ends, dict(RUNS), sep="\n")
    assert RUNS["/200"] == 3
    return ends != statuses


main(lambda: asyncio.run(play()))
