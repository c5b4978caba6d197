#!/usr/bin/env python3
"""G35, G46 and E39: a body that is cut short is an error, and "an HTTP/1.0 client sees a broken response as a reset".

The edge is behind nginx, whose default is HTTP/1.0 upstream. It is killed while it passes on a download and a payment's
receipt, both of which the backend sends in chunks. With `--backend` the backend breaks off instead.
The control sets `proxy_http_version 1.1`.
"""

import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

from common import CONTROL, RUNS, Backend, Edge, Request, main, until


def break_off(backend, _):
    backend.wfile.write(b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n")
    for _ in range(20):
        backend.wfile.write(b"3e8\r\n%s\r\n" % (b"data: 12\n\n" * 100))
        backend.wfile.flush()
        time.sleep(0.1)
    backend.close_connection = True


def shows():
    if is_backends := "--backend" in sys.argv:
        Backend.pace = break_off
    edge, proxy = Edge(4433), SimpleNamespace(port=8443)
    Path("nginx.conf").write_text(
        "daemon off; master_process off; user root; pid nginx.pid; events {} http { access_log off; client_body_temp_path body;"
        "proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;"
        "server { listen 127.0.0.1:8443 ssl http2; ssl_protocols TLSv1.3; ssl_certificate cert.pem;"
        "ssl_certificate_key key.pem; location / { proxy_pass https://127.0.0.1:4433; proxy_ssl_protocols TLSv1.3;"
        "proxy_set_header host $host; proxy_http_version %s; } } }" % ("1.1" if CONTROL else "1.0")
    )
    subprocess.Popen(["nginx", "-p", Path.cwd(), "-c", "nginx.conf", "-e", "stderr"])
    time.sleep(1)
    calls = [
        Request(proxy, "/file/paced/1000"),
        Request(proxy, "/pay/paced/1000", "-d", "{}", "--handle", "pay.handle"),
    ]
    until(lambda: all(RUNS[it.path] for it in calls))
    time.sleep(3)
    if not is_backends:
        edge.process.kill()
        edge.process.wait()
        edge.start()
    for call in calls:
        call.thread.join()
        print(f"{call.path}: {len(call.done.stdout)} of 81000 bytes")
    time.sleep(7)
    print("in doubt:", [it["request"] for it in edge.doubts()])
    return any(
        it.done.returncode == 0 and it.done.stdout.startswith("data") and len(it.done.stdout) < 81_000 for it in calls
    )


main(shows)
