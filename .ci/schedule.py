"""Runs stages side by side, as far as their order and their need for quiet allow."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

# Its own loopback, mounts and process IDs: no port is taken by a neighbour, and all that it started ends with it.
ISOLATED = ["unshare", "--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]


@dataclass(frozen=True)
class Stage:
    name: str
    command: str
    needs: tuple[str, ...] = ()
    own_cores: int = 0
    """A stage that judges time gets this many cores, or all if there are fewer, once every other kind has ended."""


class Verdict(Enum):
    PASSED = "passed"
    FAILED = "FAILED"
    NOT_RUN = "NOT RUN"


@dataclass(frozen=True)
class Result:
    stage: Stage
    verdict: Verdict
    cores: int = 0
    began: float = 0
    seconds: float = 0
    cpu_seconds: float = 0


@dataclass(frozen=True)
class Running:
    stage: Stage
    process: subprocess.Popen[bytes]
    cores: list[int]
    began: float


class Schedule:
    """A need that is not among the stages counts as met."""

    def __init__(self, stages: Sequence[Stage], environment: Mapping[str, str], logs: Path) -> None:
        self.waiting = list(stages)
        self.running: dict[int, Running] = {}
        self.unfinished = {stage.name: stage for stage in stages}
        self.failed: set[str] = set()
        self.cores = sorted(os.sched_getaffinity(0))
        self.environment = environment
        self.logs = logs
        self.epoch = time.monotonic()

    def log(self, stage: Stage) -> Path:
        return self.logs / f"{stage.name}.log"

    def results(self) -> Iterator[Result]:
        """Each stage's result, as it ends. A failure stops only the stages that need the failed one."""
        try:
            while self.unfinished:
                result = self.next_result()
                del self.unfinished[result.stage.name]
                if result.verdict != Verdict.PASSED:
                    self.failed.add(result.stage.name)
                yield result
        finally:
            for pid in self.running:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(pid, signal.SIGKILL)

    def next_result(self) -> Result:
        for stage in self.waiting[:]:
            if self.failed.intersection(stage.needs):
                self.waiting.remove(stage)
                return Result(stage, Verdict.NOT_RUN)
            if cores := self.cores_for(stage):
                self.start(stage, cores)
        pid, status, usage = os.wait4(-1, 0)
        ended = self.running.pop(pid)
        ended.process.returncode = os.waitstatus_to_exitcode(status)
        verdict = Verdict.PASSED if status == 0 else Verdict.FAILED
        seconds = time.monotonic() - self.epoch - ended.began
        return Result(ended.stage, verdict, len(ended.cores), ended.began, seconds, usage.ru_utime + usage.ru_stime)

    def cores_for(self, stage: Stage) -> list[int]:
        """None while it has to wait."""
        if any(need in self.unfinished for need in stage.needs):
            return []
        if not stage.own_cores:
            return self.cores
        if any(not other.own_cores for other in self.unfinished.values()):
            return []
        taken = {core for running in self.running.values() for core in running.cores}
        free = [core for core in self.cores if core not in taken]
        wanted = min(stage.own_cores, len(self.cores))
        return free[:wanted] if len(free) >= wanted else []

    def start(self, stage: Stage, cores: list[int]) -> None:
        command = ["bash", "-euo", "pipefail", "-c"]
        if stage.own_cores:
            # The `exit` keeps bash as the first process, which has to collect orphans.
            command = [*ISOLATED, *command, f"ip link set lo up\n{stage.command}\nexit"]
        else:
            command.append(stage.command)
        with self.log(stage).open("wb") as log:
            process = subprocess.Popen(
                ["taskset", "--cpu-list", ",".join(map(str, cores)), *command],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
            )
        self.waiting.remove(stage)
        self.running[process.pid] = Running(stage, process, cores, time.monotonic() - self.epoch)
