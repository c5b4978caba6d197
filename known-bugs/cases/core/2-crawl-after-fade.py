#!/usr/bin/env python3
"""When the signal fades into a short outage, some senders crawl at 4 KB/s for 12 s after the link is back.

Each of 40 phones uploads on its own link (120 ms, 4 Mbit/s, 5% loss). The signal flickers for 300 ms and is then gone
for 2 s. Every upload should flow again within 1.5 s of the end. With --control there is the flicker and no outage.
(The outage alone, with no flicker, also does it, but to about 1 upload in 100.)
"""

import collections
import http.server
import subprocess
import sys
import threading
import time

import common

PHONES, ROUNDS, OUTAGE_AT, OUTAGE_FOR = 40, 3, 4000, 2000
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


http.server.ThreadingHTTPServer.request_queue_size = 256
backend = http.server.ThreadingHTTPServer(("127.0.0.1", common.port()), Backend)
backend.handle_error = lambda *_: None
threading.Thread(target=backend.serve_forever, daemon=True).start()
edge = common.edge(f"http://127.0.0.1:{backend.server_port}")
(common.TMP / "file").write_bytes(bytes(15_000_000))

gaps = [f"{at}:8" for at in range(OUTAGE_AT - 300, OUTAGE_AT, 20)] + [f"{OUTAGE_AT}:{OUTAGE_FOR}"] * (
    not common.CONTROL
)
outages = [word for gap in gaps for word in ("--outage", gap)]
crawled = 0
for seed in range(1, ROUNDS + 1):
    link = common.link(edge, "--link", "city", "--loss-percent", 5, "--up-kbit", 4000, "--seed", seed, *outages)
    back = time.monotonic() + (OUTAGE_AT + OUTAGE_FOR) / 1000
    paths = [f"/upload/{seed}/{n}" for n in range(PHONES)]
    phones = [
        common.start(
            common.LARKWIRE,
            "request",
            f"https://127.0.0.1:{link}{path}",
            "--ca",
            common.CA,
            "--http3-only",
            "-d",
            f"@{common.TMP}/file",
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for path in paths
    ]

    def recovery(path):
        """Seconds from the link's return until 150 KB more have arrived. The link carries that in 0.3 s."""
        total = 0
        for at, size in arrivals[path]:
            total += size if at > back else 0  # noqa: B023
            if total > 150_000:
                return at - back  # noqa: B023
        return float("inf")

    while time.monotonic() < back + 20 and max(map(recovery, paths)) == float("inf"):
        time.sleep(0.2)
    for phone in phones:
        phone.kill()
    if not all(arrivals[path] for path in paths):
        common.cannot_run("an upload never began")
    times = sorted(map(recovery, paths))
    crawled += sum(took > 6 for took in times)
    print(
        f"round {seed}: seconds to recover, median {times[PHONES // 2]:.1f}, slowest",
        " ".join(f"{took:.1f}" for took in times[-8:]),
    )
print(f"{crawled} of {PHONES * ROUNDS} uploads took over 6 s")
sys.exit(1 if crawled else 0)
