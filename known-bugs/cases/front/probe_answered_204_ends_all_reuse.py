#!/usr/bin/env python3
"""Writes share connections at a backend that passes the `OPTIONS /` check.

Node answers every OPTIONS with 204, as for CORS, and every POST with 200. In the control OPTIONS gets 200.
"""

import time

from common import CONTROL, Edge, main, node

SERVER = """
require("http").createServer((request, response) => {
  if (request.method == "OPTIONS") { response.statusCode = STATUS; return response.end(); }
  request.resume().on("end", () => response.end("" + request.socket.remotePort));
}).listen(+process.argv[2], "127.0.0.1");
""".replace("STATUS", "200" if CONTROL else "204")


def shows():
    edge, ports = Edge(f"http://127.0.0.1:{node(SERVER)}"), set()
    for _ in range(100):
        ports.add(int(edge.ask("POST", "/position", b'{ "at": 1 }').body))
        time.sleep(0.01)
    print(f"100 writes took {len(ports)} connections")
    return len(ports) > 50


main(shows)
