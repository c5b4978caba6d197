#!/usr/bin/env python3
"""Right: a download with a strong ETag continues after each break, as in 0.6.0.

A file of 4 MB has nginx's kind of tag, a date and a length, and every response breaks after 1.5 MB. The client starts
from the first byte each time, so it never gets further. --control gives the file a hash of its contents as its tag.
"""

import hashlib
import random
import subprocess
import time
from pathlib import Path

from rig import CA, CONTROL, LARKWIRE, Backend, Edge, main, need, reply, start, until

FILE = random.Random(0).randbytes(4_000_000)
TAG = f'etag: "{hashlib.md5(FILE).hexdigest() if CONTROL else f"6b3f1a20-{len(FILE):x}"}"'


def answer(request):
    if first := int(request.headers.get("range", "0-").removeprefix("bytes=").split("-")[0]):
        whole = reply(206, FILE[first:], TAG, f"content-range: bytes {first}-{len(FILE) - 1}/{len(FILE)}")
    else:
        whole = reply(200, FILE, TAG, "accept-ranges: bytes")
    request.peer.sendall(whole[:1_500_000])
    time.sleep(1)


def shows():
    edge = Edge(backend := Backend(answer))
    with open("got", "wb") as got:
        words = ["request", "https://api.test/map.pack", "--ca", CA, "--edge", edge.address]
        app = start(LARKWIRE, *words, stdout=got, stderr=subprocess.STDOUT)
    until(lambda: app.poll() is not None or len(backend.seen) > 10, 45)
    need(len(backend.seen) > 1, "the download did not try to continue")
    got = Path("got").read_bytes()
    print(f"exit {app.poll()}, {len(got)} bytes, ranges:", [it.headers.get("range") for it in backend.seen])
    return got != FILE


main(shows)
