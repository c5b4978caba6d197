#!/usr/bin/env python3
"""With backend_reads_body_first = true, a graceful restart of Node still leaves payments with no body in doubt.

Two Node backends are restarted in turn (SIGTERM, server.close()), 20 times, under 800 payments a second.
--control gives them a body.
"""

import collections
import sys
import threading

from lib import *


def test():
    k = 2 if "--h2c" in sys.argv else 3 if "--h2" in sys.argv else 1 if "--https" in sys.argv else 0
    ports = [PORT + 4, PORT + 8]
    backends = [backend(str(p), p) for p in ports]
    urls = json.dumps([f"{['http', 'https', 'h2c', 'h2'][k]}://127.0.0.1:{p + k}" for p in ports])
    edge(
        "edge",
        PORT,
        f"[pool.api]\nbackends={urls}\n"
        + 'ca="cert.pem"\n' * (k % 2)
        + "[[route]]\nrequire_key=true\nbackend_reads_body_first=true",
    )
    send, sent, done = phones([PORT]), [], threading.Event()
    body = "x" * 20 if CONTROL else ""

    def load():
        while not done.wait(0.001):
            sent.append(send(len(sent) % 8, "POST", "/pay", body, "keyed", op=f"p{len(sent)}"))

    threading.Thread(target=load).start()
    for n in range(20):
        time.sleep(1.3)
        i = n % 2
        backends[i].terminate()
        backends[i].wait()
        backends[i] = backend(str(ports[i]), ports[i])
    done.set()
    time.sleep(0.1)
    ends = [f.result() for f in sent]
    time.sleep(0.5)
    ran = {r["send"] for r in runs()}
    print(
        dict(
            collections.Counter(
                f"{e.get('error', 'answered')[:80]} ({'ran' if e['send'] in ran else 'never ran'})" for e in ends
            )
        )
    )
    if runs("forced"):
        raise RuntimeError("a backend did not stop gracefully")
    print("in doubt:", len(doubts()))
    return doubts()


main(test)
