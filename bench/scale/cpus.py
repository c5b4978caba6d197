"""Deals out this process's CPUs, so that what is measured shares no core with what drives it."""

import os
import queue
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

Job = TypeVar("Job")
Result = TypeVar("Result")


@dataclass(frozen=True)
class Cpus:
    """Some CPUs, grouped by core. A virtual machine may hide which of its CPUs are threads of one core."""

    cores: tuple[tuple[int, ...], ...]

    @staticmethod
    def ours() -> "Cpus":
        cores: dict[str, list[int]] = {}
        for cpu in sorted(os.sched_getaffinity(0)):
            siblings = Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list").read_text()
            cores.setdefault(siblings, []).append(cpu)
        return Cpus(tuple(map(tuple, cores.values())))

    def __len__(self) -> int:
        return sum(map(len, self.cores))

    def __str__(self) -> str:
        return ",".join(str(cpu) for core in self.cores for cpu in core)

    def set_aside(self, count: int) -> tuple["Cpus", "Cpus"]:
        """One thread of each of `count` cores, whose other threads stay idle, and the rest."""
        if count >= len(self.cores):
            raise ValueError(f"{count} workers and their phones need more than these {len(self.cores)} cores")
        return Cpus(tuple(core[:1] for core in self.cores[:count])), Cpus(self.cores[count:])

    def side_by_side(self, cores_each: int, run: Callable[["Cpus", Job], Result], jobs: Iterable[Job]) -> list[Result]:
        """Runs the jobs in order, as many at once as can have that many cores to themselves."""
        count = max(1, len(self.cores) // cores_each)
        size = len(self.cores) // count
        free: queue.Queue[Cpus] = queue.Queue()
        for start in range(0, count * size, size):
            free.put(Cpus(self.cores[start : start + size]))

        def run_on_free(job: Job) -> Result:
            cpus = free.get()
            try:
                return run(cpus, job)
            finally:
                free.put(cpus)

        with ThreadPoolExecutor(count) as pool:
            return list(pool.map(run_on_free, jobs))
