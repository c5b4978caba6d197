#!/usr/bin/env python3
"""A Node h2c backend accepts a payment at once (202), and then reads its 256 KiB steadily, in about 60 s.

Default settings and no fault. The edge resets the upload 30 s after the answer, though it is moving.
--control sends the same request with no key. Needs node.
"""

import re

from common import *

SIZE = 256 * 1024
BACKEND = """
const [port, log] = process.argv.slice(2), fs = require('fs');
require('http2').createServer((request, response) => {
  if (request.method != 'POST') return response.end();
  let got = 0, last = Date.now(), gap = 0, began = last;
  request.on('data', data => {
    got += data.length; gap = Math.max(gap, Date.now() - last); last = Date.now();
    request.pause(); setTimeout(() => request.resume(), data.length / 4.2);
  });
  request.on('error', () => {});
  // Node hands on what it has buffered even after the stream has closed.
  request.stream.on('close', () => {
    const closed = `${Date.now() - began} ${request.stream.rstCode}`;
    setTimeout(() => fs.writeFileSync(log, `${got} ${closed} ${gap}`), 20000);
  });
  response.writeHead(202); response.end('accepted');
}).listen(port, '127.0.0.1');
"""


def shows():
    number, log = port(), FOLDER / "got"
    start("node", script("backend.js", BACKEND), number, log)
    listening(number)
    edge = Edge(f"h2c://127.0.0.1:{number}")
    flags = [edge.url + "/batches", "-H", "authorization: Bearer ann", "-d", f"@{script('body', 'x' * SIZE)}"]
    flags += [] if CONTROL else ["-H", f"idempotency-key: {key()}"]
    print("client: ", (first := ask(*flags)).text)
    need(first.status == 202 and first.code == 0, "no 202")
    for _ in range(1200):
        if log.exists():
            break
        time.sleep(0.1)
    time.sleep(0.2)
    got, took, code, gap = map(int, log.read_text().split())
    print(
        f"backend: {got} of {SIZE} bytes, stream closed after {took} ms with code {code}, longest gap between reads {gap} ms"
    )
    if not CONTROL:
        print("retry:  ", ask(*flags).text)
        print(
            "in doubt:",
            edge.doubts(),
            "| the edge's warnings:",
            re.findall(r".*(?:WARN|ERROR).*", edge.log.read_text()),
        )
    return got != SIZE


main(shows)
