#!/usr/bin/env python3
"""Right: a client sees a success only if the backend got the whole request body, or declined the rest.

Node's HTTP/2 server accepts an upload with 200, and writes more than the edge can hold before it reads: once past the
spool's room, and once past 64 MiB. The client takes the status and reads no body, as `(await fetch(...)).ok` does.
`body_timeout` is 2 s, only to shorten the wait. --control writes 1,000 bytes.
"""

import http.client
import ssl
import time
from pathlib import Path

from kits.recorded import put
from rig import CONTROL, Edge, await_port, main, port, start

SERVER = """
const fs = require("fs"), [port, size] = process.argv.slice(2);
require("http2").createServer((request, response) => {
    if (request.method !== "POST") return response.end();
    response.writeHead(200);
    response.write(Buffer.alloc(Number(size)));
    const wait = setInterval(() => {
        if (!fs.existsSync(`read-${port}`)) return;
        clearInterval(wait);
        let length = 0;
        request.on("data", data => fs.writeFileSync(`got-${port}`, String(length += data.length)));
        request.on("end", () => response.end());
    }, 50);
}).listen(port, "127.0.0.1");
"""


def misleads(size, top=""):
    put(f"got-{(number := port())}", "0")
    await_port(number, start("node", "server.js", number, 1000 if CONTROL else size))
    edge = Edge(f"h2c://127.0.0.1:{number}", '[[route]]\nbody_timeout = "2s"', top)
    client = http.client.HTTPSConnection("127.0.0.1", edge.port, context=ssl.create_default_context(cafile="ca.pem"))
    client.request("POST", "/documents", bytes(7000))
    status = client.getresponse().status
    client.close()
    time.sleep(5)
    put(f"read-{number}", "")
    time.sleep(1)
    got = int(Path(f"got-{number}").read_text())
    print(f"{top or 'by default'}: the client got {status}, and the backend {got} of 7000 bytes")
    return status == 200 and got < 7000


def shows():
    put("server.js", SERVER)
    return any([misleads(8 << 20, 'spool_budget = "2MiB"'), misleads(100 << 20)])


main(shows)
