#!/usr/bin/env python3
"""Right: a body that is cut short is an error.

nginx stands before an edge with its default settings, so it asks in HTTP/1.0. The backend streams half of a statement,
with `x-accel-buffering: no`, and pauses. The edge is killed. --control sets `proxy_http_version 1.1`.
"""

import time

from kits.recorded import later, put
from rig import CONTROL, FOLDER, Backend, Edge, await_port, curl, main, port, start, wait_until

HALF = b"fare 12.50\n" * 2000
HEAD = b"HTTP/1.1 200 X\r\nx-accel-buffering: no\r\ntransfer-encoding: chunked\r\n\r\n"
NGINX = """daemon off; master_process off; pid nginx.pid; events {{}}
http {{ access_log off; server {{ listen 127.0.0.1:{0}; location / {{ proxy_pass {1}; proxy_http_version {2}; }} }} }}
"""


def answer(request):
    request.peer.sendall(HEAD + b"%x\r\n%s\r\n" % (len(HALF), HALF))
    time.sleep(30)


def shows():
    edge, front = Edge(backend := Backend(answer)), port()
    put("nginx.conf", NGINX.format(front, edge.url, "1.1" if CONTROL else "1.0"))
    await_port(front, start("nginx", "-p", FOLDER, "-e", "nginx.log", "-c", FOLDER / "nginx.conf"))
    read = later(curl, f"http://127.0.0.1:{front}/statement")
    wait_until(lambda: backend.seen, "the request at the backend", 20)
    time.sleep(3)
    edge.kill()
    read = read.result()
    print(f"exit {read.code}, status {read.status}, {len(read.body)} of {2 * len(HALF)} bytes {read.error}")
    return (read.code, read.status) == (0, 200)


main(shows)
