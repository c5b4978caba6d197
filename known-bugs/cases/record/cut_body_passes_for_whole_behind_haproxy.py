#!/usr/bin/env python3
"""G35 and G46: a body that is cut short is an error, and a payment whose exchange breaks ends as unknown.

The edge is behind HAProxy as an HTTP proxy, and is killed while it passes on a download and a payment's receipt, both in
chunks. The control has HAProxy pass TLS through. `--http1` has it speak HTTP/1.1 to the edge, and $HAPROXY names another.
"""

import os
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

from common import CONTROL, RUNS, Edge, Request, main, sh, until


def shows():
    edge, proxy = Edge(4433), SimpleNamespace(port=8443)
    sh("cat cert.pem key.pem > both.pem")
    alpn = "http/1.1" if "--http1" in sys.argv else "h2"
    mode, front, back = (
        ("tcp", "", "") if CONTROL else ("http", "ssl crt both.pem alpn h2", f"ssl verify none alpn {alpn}")
    )
    Path("haproxy.cfg").write_text(
        f"listen all\n mode {mode}\n timeout connect 2s\n timeout client 60s\n timeout server 60s\n"
        f" bind 127.0.0.1:8443 {front}\n server edge 127.0.0.1:4433 {back}\n"
    )
    subprocess.Popen([os.environ.get("HAPROXY", "haproxy"), "-f", "haproxy.cfg"])
    time.sleep(1)
    calls = [
        Request(proxy, "/file/paced/1000"),
        Request(proxy, "/pay/paced/1000", "-d", "{}", "--handle", "pay.handle"),
    ]
    until(lambda: all(RUNS[it.path] for it in calls))
    time.sleep(3)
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
