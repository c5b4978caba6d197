#!/usr/bin/env python3
"""F1525. Outcomes are the same over HTTP/3 and HTTP/2. Rig: cases/record.

A phone whose UDP is blocked pays at an edge of 0.3.0, with no fault. The receipt has 110 kB, so the edge cannot store it.
The phone throws the 200 away, and no resumption brings it back. Control: the phone of 0.4.0.
"""

import os
from pathlib import Path

import common
from common import CONTROL, LARKWIRE, RUNS, Backend, Edge, main
from fronts import ask, start

RECEIPT = b"0123456789" * 11_000


def post(self: Backend) -> None:
    self.rfile.read(int(self.headers["content-length"]))
    RUNS[self.path] += 1
    self.send_response(200)
    self.send_header("content-length", str(len(RECEIPT)))
    self.end_headers()
    self.wfile.write(RECEIPT)


def shows() -> bool:
    Backend.do_POST, common.LARKWIRE = post, os.environ["LARKWIRE_0_3_0"]
    Edge(4433)
    Path("tcp.cfg").write_text("listen all\n mode tcp\n bind 127.0.0.1:8443\n server edge 127.0.0.1:4433\n")
    start(8443, "haproxy", "-n", "100", "-f", "tcp.cfg")
    program, got = os.environ["LARKWIRE_0_4_0"] if CONTROL else LARKWIRE, []
    for port, name in (4433, "quic"), (8443, "tcp"), (8443, "tcp"):
        code, _, body, error = ask(port, f"/{name}", "-d", "x", "--handle", name, program=program)
        print(name, code, len(body), error[:150])
        got.append(body == RECEIPT)
    assert got[0] and RUNS["/tcp"] == 1
    return not any(got[1:])


main(shows)
