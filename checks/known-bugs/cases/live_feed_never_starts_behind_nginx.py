#!/usr/bin/env python3
"""Right: as in 0.6.0, a GET whose response flows for longer than nginx's `proxy_read_timeout` passes through that nginx.

nginx has its defaults, but for 3 s in place of that 60 s. The backend sends 20 kB every 0.2 s for 6 s, as an export, a log
or a camera does. --control adds `proxy_http_version 1.1`.
"""

import time

from rig import CONTROL, FOLDER, Backend, Edge, await_port, curl, main, port, start

PIECE, PIECES = b"x" * 20_000, 30


def answer(request):
    request.peer.sendall(b"HTTP/1.1 200 X\r\ncontent-type: text/csv\r\ntransfer-encoding: chunked\r\n\r\n")
    for _ in range(PIECES):
        request.peer.sendall(b"%x\r\n%b\r\n" % (len(PIECE), PIECE))
        time.sleep(0.2)
    return b"0\r\n\r\n"


def shows():
    edge, number = Edge(Backend(answer)), port()
    folders = "".join(f"{it}_temp_path {FOLDER}/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (FOLDER / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {FOLDER}/nginx.pid; events {{}} http {{ access_log off; {folders}"
        f" server {{ listen 127.0.0.1:{number}; location / {{ proxy_pass {edge.url}; proxy_ssl_protocols TLSv1.3;"
        f" proxy_read_timeout 3s; {'proxy_http_version 1.1;' * CONTROL} }} }} }}"
    )
    await_port(number, start("nginx", "-e", FOLDER / "nginx.log", "-c", FOLDER / "nginx.conf"))
    got = curl(f"http://127.0.0.1:{number}/export")
    print(f"status {got.status}, {len(got.body)} of {len(PIECE) * PIECES} bytes")
    return got.body != PIECE * PIECES


main(shows)
