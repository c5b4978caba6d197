#!/usr/bin/env python3
"""A GET whose connection broke is sent again to the same backend, not to a second one, and the client gets 502.

Two backends take 100 ms for a GET.  One is behind a TCP relay, as with a sidecar or a container's published port.  It is killed
and started again five times, so for a moment the relay takes connections and resets them.  The other is healthy throughout.
--control has no relay, so connections are refused."""

import collections
import http.client
import ssl
import threading

from lib import *


def test():
    a = backend("a", PORT + 4)
    backend("b", PORT + 8)
    relay(PORT + 12, PORT + 4)
    edge(
        "edge",
        PORT,
        f'[pool.api]\nbackends=["http://127.0.0.1:{PORT + (4 if CONTROL else 12)}", "http://127.0.0.1:{PORT + 8}"]\n[[route]]\npath="/"',
    )
    done, statuses = threading.Event(), []

    def load():
        c = http.client.HTTPSConnection(
            "127.0.0.1", PORT, context=ssl.create_default_context(cafile=D / "cert.pem"), timeout=20
        )
        while not done.is_set():
            c.request("GET", "/ride", headers={"x-do": json.dumps({"op": "x", "size": 8, "mode": "len", "delay": 100})})
            r = c.getresponse()
            statuses.append((r.status, r.read().split(b":")[0].decode() if r.status != 200 else r.read() and ""))

    threads = [threading.Thread(target=load) for _ in range(20)]
    for t in threads:
        t.start()
        time.sleep(0.005)
    for _ in range(5):
        time.sleep(3)
        a.kill()
        a.wait()
        time.sleep(1)
        a = backend("a", PORT + 4)
    done.set()
    [t.join() for t in threads]
    print(dict(collections.Counter(statuses)))
    return any(s != 200 for s, _ in statuses)


main(test)
