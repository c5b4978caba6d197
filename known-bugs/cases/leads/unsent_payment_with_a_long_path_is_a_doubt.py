#!/usr/bin/env python3
"""A payment's path has 11,000 raw `é`, which pass 64 KiB once escaped for an HTTP/2 backend. It is never sent, yet is left in doubt.

--control has 100.
"""

from common import *

SERVER = "require('http2').createServer((q, s) => q.resume().on('end', () => s.end())).listen(+process.argv[1], '127.0.0.1', () => console.log('up'))"


def shows():
    need(start("node", "-e", SERVER, number := port(), stdout=subprocess.PIPE).stdout.readline(), "no backend")
    edge, target = Edge(f"h2c://127.0.0.1:{number}"), "/" + "é" * (100 if CONTROL else 11_000)
    paid = curl(edge.url + "/", "--http1.1", "--request-target", target, "-H", f"idempotency-key: {key()}", "-d", "a=1")
    print(paid.text)
    need(paid.status, "no answer")
    return paid.verdict == "unknown"


main(shows)
