#!/usr/bin/env python3
"""One request with a large field, well within the edge's 64 KiB limit, leaves other users' running payments in doubt.

It ends the HTTP/2 connection that it shares with them. The backends are nginx (on PATH, or in $NGINX) and Node's own
HTTP/2 server, both with default limits. One of them is enough. The control sends a field that each of them takes.
"""

import concurrent.futures

from common import *

NODE = """
require('http2').createServer((request, response) => {
  request.resume().on('end', () => {
    if (request.method !== 'POST') return response.end();
    console.log('ran', request.headers['idempotency-key']);
    setTimeout(() => response.writeHead(201).end('paid'), 3000);
  });
}).listen(Number(process.argv[1]), '127.0.0.1');
"""
NGINX = """
daemon off; master_process off; pid nginx.pid; error_log stderr info; events {{}}
http {{
    access_log off;
    client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
    server {{ listen 127.0.0.1:{at} http2; location / {{ proxy_pass {app}; }} }}
}}
"""
USERS = 20


def trial(name, at, server, runs, field):
    need(until(lambda: listens(at), 10), f"{name} did not start: {server.log.read_text()}")
    # Node leaves the dead connection open. The short limit only saves waiting 60 s for the same result.
    edge = Edge(f"h2c://127.0.0.1:{at}", route='head_timeout = "8s"')
    pay = lambda n, it: edge.pay(it, token=f"Bearer token-of-user-{n}")
    keys = [key() for _ in range(USERS)]
    with concurrent.futures.ThreadPoolExecutor(USERS) as pool:
        running = [pool.submit(pay, n, it) for n, it in enumerate(keys)]
        need(until(lambda: runs() == USERS, 10), "the payments did not all start")
        print(f"{name}: a stranger's request gets", edge.pay(key(), field, token="none").text)
        print("  the other users' payments get", sorted({it.result().text for it in running}))
    time.sleep(3)
    again = [pay(n, it) for n, it in enumerate(keys)]
    doubts = sum(it.verdict == "unknown" for it in again)
    print("  their retries get", sorted({it.text for it in again}))
    print(f"  {doubts} of {USERS} are in doubt. The backend is still up: {server.poll() is None}")
    return doubts > 0


def case():
    shown = []
    if nginx := os.environ.get("NGINX") or shutil.which("nginx"):
        app, at = Backend(lambda request: time.sleep(3) or (201, {}, b"paid")), port()
        (DIR / "nginx.conf").write_text(NGINX.format(at=at, app=app.url))
        server = start(nginx, "-p", DIR, "-e", "stderr", "-c", DIR / "nginx.conf")
        field = {"cookie": "basket=" + "Zq9X" * (1000 if CONTROL else 3000)}
        shown.append(
            trial("nginx, a cookie of 12 KB" if not CONTROL else "nginx", at, server, lambda: len(app.runs), field)
        )
    if shutil.which("node"):
        at = port()
        server = start("node", "-e", NODE, at)
        # The edge Huffman-codes every value, which makes this one 72 KB long.
        field = {"x-note": b"a" * 28_000 if CONTROL else "\u00e9".encode() * 14_000}
        runs = lambda: server.log.read_text().count("ran")
        shown.append(trial("Node, 28 KB of UTF-8" if not CONTROL else "Node", at, server, runs, field))
    need(shown, "install nginx or node")
    return any(shown)


main(case)
