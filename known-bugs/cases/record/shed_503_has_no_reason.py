#!/usr/bin/env python3
"""An HTTP/2 client sends more slow POSTs at once than its connection's memory takes.  --control: it sends two."""

import collections

from lib import *


def test():
    node(
        "b",
        "http.createServer((q, s) => { q.resume(); setTimeout(() => s.end('ok'), 1000); }).listen(PORT, '127.0.0.1');",
        PORT + 2,
    )
    edge(
        "e",
        PORT,
        f'[http3]\nconnection_memory="2MiB"\n[pool.p]\nbackends=["http://127.0.0.1:{PORT + 2}"]\n[[route]]\npath="/"',
    )
    flags = [
        "-sSZ",
        "--no-progress-meter",
        "--http2",
        "-d",
        "x",
        "-o",
        D / "body",
        "-w",
        "%{http_code} %{size_download}\n",
    ]
    url = f"https://127.0.0.1:{PORT}/p[1-{2 if CONTROL else 80}]"
    got = collections.Counter(
        subprocess.check_output(
            ["curl", "--parallel-max", "80", "--cacert", D / "cert.pem", *flags, url], text=True
        ).splitlines()
    )
    print("status and bytes of body:", dict(got))
    if not got["200 2"] or (not CONTROL and len(got) < 2):
        raise RuntimeError("nothing was served, or nothing was shed")
    return got["503 0"]


main(test)
