#!/usr/bin/env python3
"""A token that is in every request never gets into the header table, so it is spelled out for the connection's life.

Default settings, 5% loss. Two apps:
- One polls five feeds, and logs in (a 900-byte token) after 100 requests. With --control it is logged in from the start.
- One has a token of 3,400 bytes. Its repeating fields take 4,010 bytes of table. With --control the token has 3,000.
"""

import http.server
import subprocess
import sys
import threading

import common


class Backend(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")

    do_OPTIONS = do_GET


program = common.driver("token-locked-out")
backend = http.server.ThreadingHTTPServer(("127.0.0.1", common.port()), Backend)
backend.handle_error = lambda *_: None
threading.Thread(target=backend.serve_forever, daemon=True).start()
link = common.link(common.edge(f"http://127.0.0.1:{backend.server_port}"), "--link", "city", "--loss-percent", 5)

apps = {
    "feeds, then a login": (5, 900, 0 if common.CONTROL else 100),
    "a long token": (0, 3000 if common.CONTROL else 3400, 0),
}
phones = {
    name: common.start(program, f"127.0.0.1:{link}", common.CA, *words, stdout=subprocess.PIPE, text=True)
    for name, words in apps.items()
}
collapsed = False
for name, phone in phones.items():
    said = phone.communicate()[0]
    if phone.returncode:
        common.cannot_run(said)
    encoded, raw = map(int, said.split()[-1].split("/"))
    print(f"{name}: median encoded/raw bytes of each 100 requests: {said}-> {encoded / raw:.0%} at the end")
    collapsed |= encoded >= raw / 10
sys.exit(1 if collapsed else 0)
