#!/usr/bin/env python3
"""Right: a take-over fails no request, and leaves no payment in doubt (docs/guarantees.md).

One of two backends is frozen, and the running edge has taken it out. A new edge takes over under 50 payments a
second. The control reloads in place instead. `head_timeout` is lowered only to save time.
"""

import os
import signal
import subprocess
import time

from rig import CONTROL, LARKWIRE, Backend, Edge, background, doubts, key, main, need, ports, start, wait_until


def shows():
    healthy, address = Backend(), f"127.0.0.1:{next(ports)}"
    frozen = start(LARKWIRE, "backend", "--listen", address, stdout=subprocess.PIPE)
    frozen.stdout.readline()
    pool = {"pool.main.backends": [healthy.url, f"http://{address}"], "pool.main.health_path": "/health"}
    edge = Edge(healthy, routes='[[route]]\nrefused_statuses = [401]\nhead_timeout = "8s"\n', **pool)
    os.kill(frozen.pid, signal.SIGSTOP)
    wait_until(
        lambda: not edge.metric(f'larkwire_backend_up{{backend="http://{address}",pool="main"}}'),
        "it was not taken out",
    )
    payments = []
    for number in range(300):
        if number == 100:
            need(edge.reload() == 0 if CONTROL else edge.start("--take-over"), "the release failed")
        payments.append(background(edge.pay, key(), "/pay?wait=0.3"))
        time.sleep(0.02)
    answers = [payment() for payment in payments]
    need(all(answer.status == 201 for answer in answers[:90]), "payments failed before the release")
    failed = [(answer.status, answer.verdict) for answer in answers if answer.status != 201]
    print(f"{len(failed)} payments failed, with {set(failed)}, and {len(doubts())} are in doubt")
    return bool(failed)


main(shows)
