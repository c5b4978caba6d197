#!/usr/bin/env python3
"""A range of a file that is too large to store is answered promptly on a cached route.

nginx serves a public, sparse file of 4 GiB at 25 MB/s. `larkwire request` asks for 100 bytes near its end, as a reader
of a map archive or a resumed download does. The control's route has no cache.
"""

import subprocess
import time

from common import CA, CONTROL, ENVIRONMENT, FOLDER, LARKWIRE, Edge, Nginx, main


def shows():
    size = 4 << 30
    with (FOLDER / "map.pmtiles").open("wb") as file:
        file.truncate(size)
    nginx = Nginx(f'root {FOLDER}; limit_rate 25m; add_header cache-control "public, max-age=3600";')
    edge = Edge(
        f"https://127.0.0.1:{nginx.port}", f"[[route]]\ncache = {str(not CONTROL).lower()}", pool='ca = "ca.pem"'
    )
    began = time.monotonic()
    words = [
        LARKWIRE,
        "request",
        "--ca",
        CA,
        "-H",
        f"range: bytes={size - 200}-{size - 101}",
        f"https://127.0.0.1:{edge.port}/map.pmtiles",
    ]
    done = subprocess.run(words, env=ENVIRONMENT, capture_output=True, timeout=180, check=False)
    took = time.monotonic() - began
    print(f"exit {done.returncode} after {took:.1f} s with {len(done.stdout)} bytes: {done.stderr[-300:]}")
    assert done.returncode in (0, 3, 4)
    return done.returncode != 0 or took > 20


main(shows)
