"""Starts background services, and later finds exactly the processes that belong to each.

PostgreSQL's processes leave their process group, so each service runs under a keeper that adopts its
orphans. Run as a program, this file is that keeper.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


@dataclass(frozen=True)
class Stat:
    """The fields of /proc/PID/stat that matter here."""

    parent: int
    started: str


def stat(pid: int) -> Stat | None:
    """Returns None once the process has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()
    except OSError:
        return None
    return None if fields[0] == "Z" else Stat(int(fields[1]), fields[19])


@dataclass(frozen=True)
class Service:
    """A program and all of its descendants. It logs to NAME.log, beside NAME.pid."""

    name: Path

    def start(self, command: Sequence[str], user: str | None, env: Mapping[str, str] | None = None) -> None:
        """Does nothing if the service is running."""
        if self.processes():
            return
        with self.name.with_suffix(".log").open("ab") as log:
            keeper = subprocess.Popen(
                [sys.executable, __file__, user or "", *command],
                env={**os.environ, **(env or {})},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd="/",
                start_new_session=True,
            )
        if found := stat(keeper.pid):
            self.name.with_suffix(".pid").write_text(f"{keeper.pid} {found.started}")

    def processes(self) -> list[int]:
        """The keeper first, then parents before their children."""
        try:
            keeper, started = self.name.with_suffix(".pid").read_text().split()
        except (FileNotFoundError, ValueError):  # A power cut can leave the file empty.
            return []
        table = {int(name): found for name in os.listdir("/proc") if name.isdigit() and (found := stat(int(name)))}
        # The start time tells the keeper from a stranger that has been given its ID since.
        family = [pid for pid, found in table.items() if pid == int(keeper) and found.started == started]
        for parent in family:
            family.extend(pid for pid, found in table.items() if found.parent == parent)
        return family

    def kill(self) -> None:
        Group([self]).kill()


@dataclass(frozen=True)
class Group:
    """Services that fail together, as those of one machine do."""

    services: Sequence[Service]

    def processes(self) -> list[int]:
        """All but the keepers, which end by themselves."""
        return [pid for service in self.services for pid in service.processes()[1:]]

    def pause(self) -> None:
        """Stops every process, those forked meanwhile too."""
        stopped: set[int] = set()
        while running := [pid for pid in self.processes() if pid not in stopped]:
            send(running, signal.SIGSTOP)
            stopped.update(running)

    def resume(self) -> None:
        send(self.processes(), signal.SIGCONT)

    def kill(self) -> None:
        """Ends all processes at one instant, so that none sees another die."""
        self.pause()
        while any(service.processes() for service in self.services):
            send(self.processes(), signal.SIGKILL)
            time.sleep(0.02)


def send(pids: Sequence[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def keep(user: str, command: Sequence[str]) -> None:
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        sys.exit("this kernel cannot adopt orphans")
    if user:
        subprocess.Popen(command, user=user, group=user, extra_groups=[])
    else:
        subprocess.Popen(command)
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()


if __name__ == "__main__":
    keep(sys.argv[1], sys.argv[2:])
