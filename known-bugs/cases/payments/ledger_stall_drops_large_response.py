#!/usr/bin/env python3
"""A ledger stall while a payment runs loses its response for good, if that is over 64 KiB or an event stream.

Nothing crashes and the phone stays connected. Another edge on the same file would do, but here a plain SQLite client holds the write
lock for 7 s, from the moment that the backend has the payment. The control holds it for 2 s.
"""

import sqlite3
import threading
import time

from common import *


def shows():
    runs = []

    def answer(request):
        runs.append(request.target)
        ledger = sqlite3.connect(edge.ledger, timeout=10, isolation_level=None, check_same_thread=False)
        ledger.execute("BEGIN IMMEDIATE")
        threading.Timer(2 if CONTROL else 7, ledger.close).start()
        return reply(201, b"r" * int(request.target[1:]))

    edge, lost = Edge(Backend(answer)), []
    for size in [1000, 70_000]:
        got = ask(f"{edge.url}/{size}", "--keyed", "-H", "authorization: Bearer ann", "-d", "{}")
        print(
            f"a receipt of {size} bytes: ran {runs.count(f'/{size}')}, the app got {len(got.body)} bytes; exit {got.code} {got.error[:120]}"
        )
        lost += [size] * (len(got.body) != size)
        time.sleep(1)
    need(1000 not in lost, "the small response was lost too")
    return bool(lost)


main(shows)
