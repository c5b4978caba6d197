"""Reads the kernel's account of how long each process has waited for a CPU."""

import contextlib
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

PERIOD = 0.25


class Witness(threading.Thread):
    def __init__(self, processes: Callable[[], dict[str, int]]) -> None:
        super().__init__(daemon=True)
        self.processes = processes
        # The start and end of each period, and for each process the longest that one of its threads waited in it.
        self.waits: list[tuple[float, float, dict[str, float]]] = []
        self.totals: dict[str, float] = {}
        self.done = threading.Event()

    def run(self) -> None:
        start = time.time()
        while not self.done.wait(PERIOD):
            waits = {name: self.longest_wait(pid) for name, pid in self.processes().items()}
            end = time.time()
            self.waits.append((start, end, {name: round(wait, 3) for name, wait in waits.items() if wait > 0.005}))
            start = end

    def longest_wait(self, pid: int) -> float:
        longest = 0.0
        with contextlib.suppress(OSError, IndexError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                total = int(Path(f"/proc/{pid}/task/{thread}/schedstat").read_text().split()[1]) / 1e9
                longest = max(longest, total - self.totals.get(thread, total))
                self.totals[thread] = total
        return longest
