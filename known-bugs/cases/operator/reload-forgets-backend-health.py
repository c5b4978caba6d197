#!/usr/bin/env python3
"""SIGHUP, even with an unchanged file, puts a backend that is known to be frozen back in its pool. Payments go to it, and
are left in doubt.

Two backends with a `health_path`. One is paused with SIGSTOP, and the edge takes it out. Payments flow at 50 a second and all
succeed. Then the edge is reloaded, as for a new certificate. --control leaves out the reload.
--alone has only the paused backend in the pool, so that every payment should get 503 and none should be in doubt.
"""

import concurrent.futures

from kit import *

ALONE = "--alone" in sys.argv


def case():
    healthy, number = Backend(), port()
    frozen = start([sys.executable, "-m", "http.server", "-b", "127.0.0.1", number], DIR / "frozen.log")
    until(
        lambda: "Serving" in (DIR / "frozen.log").read_text() or socket.socket().connect_ex(("127.0.0.1", number)) == 0,
        10,
        "the backend",
    )
    shards = [DIR / "ledger.db"]
    edge = Edge(
        [healthy] * (not ALONE) + [types.SimpleNamespace(url=f"http://127.0.0.1:{number}")],
        shards,
        pool='health_path = "/"',
        route='head_timeout = "8s"',
    )
    frozen.send_signal(signal.SIGSTOP)
    until(lambda: "left its pool" in edge.log.read_text(), 20, "the edge to take the backend out")
    say("one backend is paused, and the edge has taken it out")

    def flow(seconds):
        with concurrent.futures.ThreadPoolExecutor(300) as pool:
            sent = [(pool.submit(edge.pay, key()), time.sleep(0.02))[0] for _ in range(seconds * 50)]
        return collections.Counter(it.result().text for it in sent)

    before = flow(2)
    say("before:", dict(before))
    need(set(before) == {"503 unavailable backend_down" if ALONE else "201"}, "payments failed before the reload")
    if not CONTROL:
        threading.Timer(0.5, edge.process.send_signal, [signal.SIGHUP]).start()
    after = flow(5)
    say("with no reload:" if CONTROL else "through a reload:", dict(after))
    doubts = len(ledger(shards, "list", "--json", quiet=True).stdout.splitlines())
    say(f"{doubts} payments are in doubt")
    return doubts > 0


main(case)
