#!/usr/bin/env python3
"""A reload (SIGHUP) forgets that a backend has failed its probe, so payments go to it and are left in doubt.

One of two HTTP/1.1 backends is frozen (SIGSTOP), and has left the pool.  The other is healthy.  The unchanged file is
reloaded while 50 payments a second arrive.  --control leaves out the reload.  --only freezes the pool's only backend."""

import collections
import sys

from lib import *


def test():
    ports = [PORT + 4] if "--only" in sys.argv else [PORT + 4, PORT + 8]
    backends = [backend(str(p), p) for p in ports]
    e = edge(
        "edge",
        PORT,
        f'[pool.api]\nbackends={json.dumps([f"http://127.0.0.1:{p}" for p in ports])}\nhealth_path="/health"\n[[route]]\nrequire_key=true\nhead_timeout="5s"',
    )
    send = phones([PORT])
    assert send(0, "POST", "/pay", "1", "keyed").result()["status"] == 200
    backends[0].send_signal(signal.SIGSTOP)
    wait_for(lambda: "left its pool" in log("edge"))
    print(next(l for l in log("edge").splitlines() if "left its pool" in l))
    sent = []
    for n in range(250):
        if n == 50 and not CONTROL:
            e.send_signal(signal.SIGHUP)
        sent.append(send(0, "POST", "/pay", "1", "keyed", op=f"p{n}"))
        time.sleep(0.02)
    print(dict(collections.Counter(f.result()["outcome"] for f in sent)))
    time.sleep(0.5)
    print("in doubt:", len(doubts()))
    return doubts()


main(test)
