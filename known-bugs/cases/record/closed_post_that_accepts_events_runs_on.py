#!/usr/bin/env python3
"""docs/edge.md: "requests that accept an event stream are streams". Closing one cancels it at once.

A client closes the events that answer its POST. The control also puts that type in the request's `content-type`.
"""

import subprocess
import time

import common
from common import CONTROL, Edge, main

CLOSED: list[float] = []


def answer(self: common.Backend) -> None:
    self.rfile.read(int(self.headers.get("content-length", 0)))
    self.send_response(200)
    self.send_header("content-type", "text/event-stream")
    self.send_header("transfer-encoding", "chunked")
    self.end_headers()
    try:
        for _ in range(200):
            self.wfile.write(b"9\r\ndata: 1\n\n\r\n")
            self.wfile.flush()
            time.sleep(0.1)
    except OSError:
        CLOSED.append(time.monotonic())


def curl(path: str, *flags: str) -> subprocess.Popen[str]:
    words = f"curl -sN --cacert cert.pem --connect-to ::127.0.0.1:4433 https://api.test{path}".split()
    return subprocess.Popen([*words, *flags], stdout=subprocess.PIPE, text=True)


def shows() -> bool:
    common.Backend.do_POST = answer
    Edge(4433)
    events = ["-H", "accept: text/event-stream", *["-H", "content-type: text/event-stream"] * CONTROL]

    assert "data: 1" in curl("/chat", "-m2", "-d", "{}", *events).communicate()[0]
    time.sleep(8)
    print("the closed POST", "was cancelled" if CLOSED else "still runs after 8 s")
    return not CLOSED


main(shows)
