#!/usr/bin/env python3
"""A backend refuses a WebSocket and reads no more HTTP on that connection. The edge pools it, and another client's GET hangs.

The backend is Node's own `http`, with an `upgrade` handler written for this script, which answers through ServerResponse and
does not close. --control makes the first request a plain GET. head_timeout is 3 s to be quick. Needs node.
"""

from common import *

BACKEND = """
const http = require('http');
http.createServer((request, response) => response.end('ok')).on('upgrade', (request, socket) => {
  const response = new http.ServerResponse(request);
  response.assignSocket(socket.on('error', () => {}));
  response.statusCode = 403; response.end('log in first');
}).listen(process.argv[2], '127.0.0.1');
"""


def shows():
    start("node", script("backend.js", BACKEND), number := port())
    listening(number)
    edge = Edge(f"http://127.0.0.1:{number}", '[[route]]\nhead_timeout = "3s"')
    upgrade = [
        "connection: upgrade",
        "upgrade: websocket",
        "sec-websocket-version: 13",
        "sec-websocket-key: dGhlIHNhbXBsZSBub25jZQ==",
    ]
    first = curl(
        edge.url + "/ride", "--http1.1", *[word for field in upgrade * (not CONTROL) for word in ("-H", field)]
    )
    need(first.status == (200 if CONTROL else 403), first.text)
    print("one client:", first.text, "\nanother:   ", (other := curl(edge.url + "/tiles/1")).text)
    return other.status != 200


main(shows)
