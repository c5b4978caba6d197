#!/usr/bin/env python3
"""Right: a download that continues never joins two versions of a file.

The backend's ETag is a hash of a file's date and length, and its builds all have one date, as reproducible builds do.
A new build differs in its first and last 64 kB. Its deployment breaks off a download. --control gives it its own date.
"""

import hashlib
import random
import time

from rig import CONTROL, Backend, Edge, main, need, reply, request

SHARED = random.Random(0).randbytes(3_000_000)
OLD, NEW = (random.Random(it).randbytes(65536) + SHARED + random.Random(-9 * it).randbytes(65536) for it in (1, 2))


def tag(date, build):
    return '"' + hashlib.md5(f"{date}-{len(build)}".encode()).hexdigest() + '"'


def shows():
    def answer(asked):
        if len(backend.seen) == 1:
            asked.peer.sendall(reply(200, OLD, f"etag: {tag(1, OLD)}", "accept-ranges: bytes")[:2_000_000])
            return time.sleep(2)
        current = tag(2 if CONTROL else 1, NEW)
        if "range" not in asked.headers or asked.headers.get("if-range", current) != current:
            return reply(200, NEW, f"etag: {current}", "accept-ranges: bytes")
        first = int(asked.headers["range"].removeprefix("bytes=").split("-")[0])
        return reply(206, NEW[first:], f"etag: {current}", f"content-range: bytes {first}-{len(NEW) - 1}/{len(NEW)}")

    edge = Edge(backend := Backend(answer))
    got = request("https://api.test/map.pack", "--edge", edge.address)
    need(len(backend.seen) > 1, "the download did not try to continue")
    ends = f"old start: {got.body[:99] == OLD[:99]}, new end: {got.body[-99:] == NEW[-99:]}"
    print(f"exit {got.code}, {len(got.body)} bytes, {ends}", got.error)
    return got.code == 0 and got.body not in (OLD, NEW)


main(shows)
