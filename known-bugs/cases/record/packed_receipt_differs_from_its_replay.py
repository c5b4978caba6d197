#!/usr/bin/env python3
"""F1490. A payment whose response breaks off goes on from the ledger's copy. Rig: cases/record.

A backend answers a payment with an unasked gzip. The phone's TCP connection to the edge breaks once, amid the body.
In the control the phone asks for gzip. `--old` uses the phone and the edge of 0.4.0.
"""

import contextlib
import gzip
import os
import random
import socket
import sys
import threading
import time

import common
from common import CONTROL, RUNS, Backend, Edge, main
from fronts import ask

CUT = threading.Event()
TEXT = random.Random(1).randbytes(50_000).hex().encode()
PACKED = gzip.compress(TEXT, mtime=0)


def post(self: Backend) -> None:
    self.rfile.read(int(self.headers["content-length"]))
    RUNS[self.path] += 1
    self.send_response(200)
    self.send_header("content-encoding", "gzip")
    self.send_header("transfer-encoding", "chunked")
    self.end_headers()
    self.wfile.write(b"%x\r\n%s\r\n0\r\n\r\n" % (len(PACKED), PACKED))


def pump(source: socket.socket, sink: socket.socket) -> None:
    passed = 0
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            sink.sendall(data)
            passed += len(data)
            if passed > 40_000 and not CUT.is_set():
                CUT.set()
                time.sleep(0.3)
                break
        sink.shutdown(socket.SHUT_RDWR)


def carry(listener: socket.socket) -> None:
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", 4433))
        for pair in ends, ends[::-1]:
            threading.Thread(target=pump, args=pair, daemon=True).start()


def shows() -> bool:
    Backend.do_POST = post
    if "--old" in sys.argv:
        common.LARKWIRE = os.environ["LARKWIRE_0_4_0"]
    Edge(4433)
    threading.Thread(target=carry, args=(socket.create_server(("127.0.0.1", 7443)),), daemon=True).start()
    flags, failures = ["-H", "accept-encoding: gzip"] * CONTROL, 0
    for path in "/a", "/b", "/c":
        CUT.clear()
        code, _, body, error = ask(7443, path, "-d", "x", "--keyed", *flags, program=common.LARKWIRE)
        print(f"exit {code}, {len(body)} of {len(PACKED)} bytes, {RUNS[path]} run", error[:200])
        assert CUT.is_set()
        failures += code != 0 or body not in (TEXT, PACKED)
    return failures > 0


main(shows)
