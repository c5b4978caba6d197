#!/usr/bin/env python3
"""A long upload gets no bytes at all while newer uploads of the same urgency keep coming, and is reset after 60 s.

One client on the `rural` link uploads a video, and a queue of 300 KB photos, six at a time. With --control the photos
go one at a time, which fills the link just as well. Takes 95 s after the build.
"""

import collections
import http.server
import itertools
import subprocess
import sys
import threading
import time

import common

arrivals = collections.defaultdict(list)


class Backend(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        left = int(self.headers.get("content-length", 0))
        while left and (piece := self.rfile.read1(min(left, 65536))):
            arrivals[self.path].append((time.monotonic(), len(piece)))
            left -= len(piece)
        if not left:
            self.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")

    do_OPTIONS = do_POST


program = common.driver("upload-starves")
backend = http.server.ThreadingHTTPServer(("127.0.0.1", common.port()), Backend)
backend.handle_error = lambda *_: None
threading.Thread(target=backend.serve_forever, daemon=True).start()
link = common.link(common.edge(f"http://127.0.0.1:{backend.server_port}"), "--link", "rural")

began = time.monotonic()
phone = common.start(
    program, f"127.0.0.1:{link}", common.CA, 1 if common.CONTROL else 6, stdout=subprocess.PIPE, text=True
)
said = phone.communicate()[0]
ended = time.monotonic()
if phone.returncode or not arrivals["/video"] or not arrivals["/photos"]:
    common.cannot_run(said)
for path in ("/video", "/photos"):
    tens = collections.Counter()
    for at, size in arrivals[path]:
        tens[int(at - began) // 10] += size
    print(f"{path:8} KB at the backend in each 10 s:", [tens[n] // 1000 for n in range(int(ended - began) // 10 + 1)])
times = [at for at, _ in arrivals["/video"]] + [ended]
gap = max(later - earlier for earlier, later in itertools.pairwise(times))
print(f"{said}the video's longest wait for a byte: {gap:.1f} s")
late = {path: sum(size for at, size in arrivals[path] if at > began + 30) for path in ("/video", "/photos")}
share = late["/video"] / max(1, sum(late.values()))
print(f"its share of the link from 30 s on: {share:.1%}")
sys.exit(1 if "FAILED" in said or share < 0.04 else 0)
