#!/usr/bin/env python3
"""A Node h2c backend reads a payment of 256 KiB steadily, in 6.5 s, on a route with head_timeout = "3s".

The limit does not restart while the upload moves, and the key is left in doubt. --control sends it with no key. Needs node.
"""

from common import *

BACKEND = """
require('http2').createServer((request, response) => {
  request.on('data', data => { request.pause(); setTimeout(() => request.resume(), data.length / 40); });
  request.on('error', () => {}).on('end', () => response.end('ok'));
}).listen(process.argv[2], '127.0.0.1');
"""


def shows():
    start("node", script("backend.js", BACKEND), number := port())
    listening(number)
    edge, began = Edge(f"h2c://127.0.0.1:{number}", '[[route]]\nhead_timeout = "3s"'), time.monotonic()
    flags = [] if CONTROL else ["-H", f"idempotency-key: {key()}"]
    got = curl(edge.url + "/batches", "-d", f"@{script('body', 'x' * 256 * 1024)}", *flags)
    print(f"after {time.monotonic() - began:.1f} s: {got.text}; {len(edge.doubts())} in doubt")
    need(got.status in (200, 504), "an unexpected answer")
    return got.status == 504


main(shows)
