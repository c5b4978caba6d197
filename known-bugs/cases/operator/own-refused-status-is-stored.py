#!/usr/bin/env python3
"""The route has `refused_statuses = [503]`. The first attempt is refused with 503, which the backend logs. The
retry is lost before it runs. `reconcile` takes the first attempt's record for the outcome of the second. --control uses 429."""

from kit import *


def case():
    status, k, seen, charges = 429 if CONTROL else 503, key(), [], []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers.get("content-length", 0)))
            seen.append(1)
            if len(seen) == 2:
                self.close_connection = True
                return
            if len(seen) > 2:
                charges.append(1)
            self.wfile.write(b"HTTP/1.1 %d X\r\ncontent-length: 4\r\n\r\nbusy" % (status if len(seen) == 1 else 201))

        def do_GET(self):
            self.wfile.write(b"HTTP/1.1 200 X\r\ncontent-length: 0\r\n\r\n")

        do_OPTIONS = do_GET

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port()), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    shards = [DIR / "ledger.db"]
    edge = Edge(
        types.SimpleNamespace(url=f"http://127.0.0.1:{server.server_port}"),
        shards,
        route=f"refused_statuses = [{status}]",
    )
    say("first:", edge.pay(k).text, "| second:", edge.pay(k).text)
    need(len(seen) == 2, "the key was not freed by the status")
    time.sleep(0.5)
    (DIR / "doubts.json").write_text(ledger(shards, "list", "--json", quiet=True).stdout)
    (DIR / "records.csv").write_text(f"key,status,body\n{k},{status},busy\n")
    ledger(shards, "reconcile", "records.csv", "--rest-did-not-run", "doubts.json", "--count", 1, check=False)
    answer = edge.pay(k)
    say("retry:", answer.text, answer.body[:60], "| charges:", len(charges))
    return answer.verdict == "replayed"


main(case)
