#!/usr/bin/env python3
"""With backend_reads_body_first = true, a graceful restart of Node still leaves payments in doubt if their
path has a name or a short ID in it (/users/NAME/pay), or with --empty if they have no body.

Two Node backends are restarted in turn (SIGTERM, server.close()), 20 times, under 800 payments a second.
--control uses numbers in the path, and a body."""

import collections
import random
import string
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
    empty = "--empty" in sys.argv and not CONTROL
    body = "" if empty else "x" * int(os.environ.get("BODY", "20"))

    def load():
        while not done.wait(0.001):
            user = (
                random.randrange(10**6)
                if CONTROL or empty or k > 1
                else "".join(random.choices(string.ascii_lowercase, k=8))
            )
            sent.append(send(len(sent) % 8, "POST", f"/users/{user}/pay", body, "keyed", op=f"p{len(sent)}"))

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
