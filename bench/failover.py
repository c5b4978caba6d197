#!/usr/bin/env python3
"""Times small requests while their edge is killed or frozen: bench/failover.py LARKWIRE WORKLOAD

All phones connect to one edge, as the other two start later. Each fault is run twice: to time the repeatable requests,
and then all of them. A failure counts as an endless wait, and a write with no key fails if the fault catches it.
"""

import json
import math
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from faults import Stage, Wait, free_address, spread

FAULT_SECOND = 10
LAST_MS = (FAULT_SECOND + 5) * 1000


def seconds(waits: list[Wait]) -> list[float]:
    return [wait.ended - wait.due if wait.is_answered else math.inf for wait in waits]


def run(stage: Stage, workload: Path, fault: signal.Signals, timed: str) -> str:
    with workload.open() as lines:
        requests = [request for request in map(json.loads, lines) if request["at_ms"] < LAST_MS]
    for request in requests:
        if timed == "repeatable" and request["class"] in ("ride", "payment"):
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
        f"{failures}, {sum(not wait.is_answered for wait in later)} of them timed; "
        f"in the next 5 s: {spread(seconds(later))}; "
        f"begun at that edge: {spread(seconds(caught))}"
    )


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    larkwire, workload = (Path(argument).resolve() for argument in sys.argv[1:])
    for fault, timed in product((signal.SIGKILL, signal.SIGSTOP), ("repeatable", "all")):
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            stage = Stage(larkwire, Path(folder), stack)
            print(f"{fault.name}, {timed}: {run(stage, workload, fault, timed)}", flush=True)


if __name__ == "__main__":
    main()
