#!/usr/bin/env python3
"""Two edges share a SQLite ledger. One is paused inside a commit, and the other takes no payment.

--control pauses it between commits.
"""

import contextlib
import signal
import sqlite3
import threading
import time

from rig import CONTROL, Edge, main, till, wait_until


def pay(edge):
    return edge.pay(None, "-m", 20)


def is_locked(ledger):
    with contextlib.closing(sqlite3.connect(ledger, timeout=0.2)) as db:
        try:
            db.execute("BEGIN IMMEDIATE")
        except sqlite3.OperationalError:
            return True
    return False


def shows():
    backend = till()
    frozen, other = Edge(backend), Edge(backend)

    def load():
        while True:
            pay(frozen)

    def freeze():
        frozen.process.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        return is_locked(frozen.ledger) != CONTROL or frozen.process.send_signal(signal.SIGCONT)

    for _ in range(4):
        threading.Thread(target=load, daemon=True).start()
    wait_until(freeze, "it was never caught in a commit")
    print("the other edge:", (answer := pay(other)).text)
    return answer.status != 201


main(shows)
