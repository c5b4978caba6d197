#!/usr/bin/env python3
"""Times repeatable small requests while their edge is killed or frozen: bench/failover.py LARKWIRE WORKLOAD

All phones connect to one edge, as the other two start later. Writes with no key are not timed: those that the fault
catches end as unknown, and are the failures.
"""

import json
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from faults import Stage, free_address, spread

FAULT_SECOND = 10
LAST_MS = (FAULT_SECOND + 5) * 1000


def run(stage: Stage, workload: Path, fault: signal.Signals) -> str:
    with workload.open() as lines:
        requests = [request for request in map(json.loads, lines) if request["at_ms"] < LAST_MS]
    for request in requests:
        if request["class"] in ("ride", "payment"):
            is_repeatable = request["method"] == "GET" or request["class"] == "payment"
            request["class"] = request["class"] if is_repeatable else "other"
    stage.load(requests)
    edges = [free_address() for _ in range(3)]
    backend, _ = stage.backend()
    first = stage.edge(edges[0], backend)
    fleet = stage.fleet(edges)
    stage.sleep_until(2)
    for address in edges[1:]:
        stage.edge(address, backend)
    stage.sleep_until(FAULT_SECOND)
    first.send_signal(fault)
    struck = time.time()
    failures, waits = stage.results(fleet)
    later = [wait for wait in waits if wait.ended > struck]
    caught = [wait for wait in later if wait.first_edge == edges[0]]
    return (
        f"{failures}, {sum(not wait.is_answered for wait in later)} of them repeatable; "
        f"in the next 5 s: {spread([wait.ended - wait.due for wait in later])}; "
        f"begun at that edge: {spread([wait.ended - wait.due for wait in caught])}"
    )


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    larkwire, workload = (Path(argument).resolve() for argument in sys.argv[1:])
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            print(f"{fault.name}: {run(Stage(larkwire, Path(folder), stack), workload, fault)}", flush=True)


if __name__ == "__main__":
    main()
