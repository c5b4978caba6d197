#!/usr/bin/env python3
"""`edge --check`, which is the systemd unit's ExecReload, now and then calls the SQLite ledger of a busy edge malformed.
--control runs it as often beside an idle edge."""

from kit import *


def case():
    class Receipts(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_POST(self):
            self.rfile.read(int(self.headers.get("content-length", 0)))
            self.wfile.write(b"HTTP/1.1 201 X\r\ncontent-length: 20000\r\n\r\n" + b"x" * 20000)

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port()), Receipts)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    edge = Edge(types.SimpleNamespace(url=f"http://127.0.0.1:{server.server_port}"), [DIR / "ledger.db"])
    end, paid, results = time.monotonic() + 25, [], collections.Counter()

    def pay():
        while time.monotonic() < end and not CONTROL:
            paid.append(edge.pay(key()).status)

    threads = [threading.Thread(target=pay) for _ in range(3)]
    [it.start() for it in threads]
    while time.monotonic() < end:
        done = subprocess.run(
            [LARKWIRE, "edge", "--config", edge.config, "--check"], capture_output=True, text=True, cwd=DIR, env=ENV
        )
        results[done.stderr.strip() if done.returncode else "ok"] += 1
    [it.join() for it in threads]
    edge.stop()
    say(dict(results), "payments:", dict(collections.Counter(paid)))
    need(
        sqlite3.connect(DIR / "ledger.db").execute("PRAGMA integrity_check").fetchone() == ("ok",),
        "the ledger really is damaged",
    )
    return any("malformed" in it for it in results)


main(case)
