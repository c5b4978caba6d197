#!/usr/bin/env python3
"""Right: memory stays within its budget.

60 payments get JSON receipts of 3 MB that only a close ends, while the spool has no room. --control leaves it room.
"""

import threading
import time
from collections import Counter
from pathlib import Path

from kits.recorded import later
from rig import CONTROL, Backend, Edge, main

BUDGET_MIB, PAYMENTS = 64, 60
RECEIPT = b'HTTP/1.1 201 X\r\ncontent-type: application/json\r\nconnection: close\r\n\r\n{"lines": "' + b"x" * 3_000_000
may_begin, may_end = threading.Event(), threading.Event()


def answer(request):
    may_begin.wait()
    request.peer.sendall(RECEIPT)
    may_end.wait()
    request.peer.sendall(b'"}')


def shows():
    edge = Edge(
        Backend(answer), top=f'memory_budget = "{BUDGET_MIB}MiB"\n' + ("" if CONTROL else 'spool_budget = "4MiB"')
    )
    payments = [time.sleep(0.03) or later(edge.pay) for _ in range(PAYMENTS)]
    time.sleep(1)
    may_begin.set()
    time.sleep(5)
    peak = int(Path(f"/proc/{edge.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
    may_end.set()
    ends = Counter((it.result().code, it.result().status, it.result().verdict) for it in payments)
    print(f"the budget is {BUDGET_MIB} MiB, and the edge had {peak}. curl's exits, statuses and verdicts: {dict(ends)}")
    print("doubts:", len(edge.doubts()))
    return peak > 2 * BUDGET_MIB


main(shows)
