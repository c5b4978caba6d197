#!/usr/bin/env python3
"""A rolling restart changes `user` from `sub` to `email`, on PostgreSQL. Bob's payment under the same key gets 401, which
frees it, just as two copies of Alice's reach an edge of each kind. The route lists 307, but nothing is redirected.
--control: Bob's payment runs. PLAIN=1: the route has the default refused_statuses."""

from concurrent.futures import ThreadPoolExecutor

from more import *


def case():
    runs, arrived, at = collections.Counter(), collections.defaultdict(threading.Event), port()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def do_GET(self, status=200):
            self.wfile.write(b"HTTP/1.1 %d X\r\ncontent-length: 0\r\n\r\n" % status)

        do_OPTIONS = do_GET

        def do_POST(self):
            who, name = self.rfile.read(int(self.headers["content-length"])), self.headers["idempotency-key"]
            if who == b"bob":
                arrived[name].set(), time.sleep(random.uniform(0, 0.006))
                return self.do_GET(201 if CONTROL else 401)
            runs[name, key()] += 1
            self.do_GET(201)

        def log_message(self, *_):
            pass

    server = type("Server", (http.server.ThreadingHTTPServer,), {"handle_error": lambda *_: None})(
        ("127.0.0.1", at), Handler
    )
    threading.Thread(target=server.serve_forever, daemon=True).start()
    shop, stores = types.SimpleNamespace(url=f"http://127.0.0.1:{at}"), [Postgres("pg").url]
    alice, bob = (bearer(f'"{who}"', f'"email":"{who}@example.com",') for who in ("alice", "bob"))
    more, email = "" if os.environ.get("PLAIN") else REDIRECTS, 'user = { jwks = "keys.json", claim = "email" }\n'
    edges = [Edge(shop, stores, route=rules + more) for rules in (USER, email, USER)]
    links, answers, rounds = (
        [connect(edge) for edge in edges],
        collections.Counter(),
        int(os.environ.get("ROUNDS", 400)),
    )
    with ThreadPoolExecutor(3) as pool:
        for number in range(rounds):
            ready = arrived[name := f"order-{number}"]
            first = pool.submit(post, edges[2], "/pay", name, bob, "bob", over=links[2])
            need(ready.wait(20), "Bob's request")
            answers.update(pool.map(lambda n: post(edges[n], "/pay", name, alice, "alice", over=links[n]).text, (0, 1)))
            first.result()
    twice = sum(count > 1 for count in collections.Counter(name for name, _ in runs).values())
    say(dict(answers), "| Alice was charged twice for", twice, "of", rounds)
    return twice > 0


main(case)
