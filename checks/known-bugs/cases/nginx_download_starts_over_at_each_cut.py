#!/usr/bin/env python3
"""An unchanged 6 MB file has nginx's default ETag, and its server honours ranges. Each connection is cut after 2 MB.
0.6.0 asks for the rest and finishes. Now each fetch begins at byte 0, so the download never gets past the first cut.

--control: the ETag does not hold the file's length.
"""

import random
import re
import time

from rig import CONTROL, Backend, Edge, main, request

DATA = random.Random(1).randbytes(6_000_000)
TAG = '"v1"' if CONTROL else f'"6783c1a0-{len(DATA):x}"'


def answer(asked):
    part = re.fullmatch(r"bytes=(\d+)-", asked.headers.get("range", ""))
    start = int(part[1]) if part else 0
    head = (
        ["HTTP/1.1 206 X", f"content-range: bytes {start}-{len(DATA) - 1}/{len(DATA)}"] if part else ["HTTP/1.1 200 X"]
    )
    head += [f"etag: {TAG}", "accept-ranges: bytes", f"content-length: {len(DATA) - start}", "", ""]
    asked.peer.sendall("\r\n".join(head).encode() + DATA[start : start + 2_000_000])
    time.sleep(0.7)


def shows() -> bool:
    origin = Backend(answer)
    began = time.monotonic()
    got = request("https://api.test/map", "--edge", Edge(origin).address, "--timeout", 15)
    print(f"exit {got.code} after {time.monotonic() - began:.0f} s with {len(got.body)} bytes. {got.error}")
    print("ranges:", [it.headers.get("range") for it in origin.seen])
    return got.body != DATA


main(shows)
