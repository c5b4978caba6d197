"""Whether this node still holds every commit that it has vouched for. One that restarts may have an old disk."""

import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from . import rules
from .node import IS_STARTED_BY_GUARD, Node, Settings

# These are in the data folder. Each names a process, so it is void after a restart or a restore.
CAUGHT_UP = "larkwire.caught-up"
POSTMASTER = "larkwire.postmaster"
HANDED_ON = "larkwire.handed-on"
HAND_ON_SECONDS = 60
# How long a stream gets to end.
END_SECONDS = 3
# `larkwire-postgres` removes it, and has libpq connect to nothing while this service is not defined there.
GATE = "pg_service.conf"
SERVICE = f"[approved-by-larkwire-guard]\ntarget_session_attrs={rules.SOURCES}\n"
# It is there from an election's end until the promotion, or else until `larkwire-postgres` removes it.
APPROVED = ".larkwire-approved"

THIS_RUN = "extract(epoch FROM pg_postmaster_start_time())::text"
IS_TRUSTED = f"{IS_STARTED_BY_GUARD} AND pg_read_file('{CAUGHT_UP}', 0, 64, true) IS NOT DISTINCT FROM {THIS_RUN}"


class Trust:
    def __init__(self, node: Settings) -> None:
        self.node = node
        self.earned_by: str | None = None

    def earn(self, run: str) -> None:
        if run != self.earned_by:
            # Patroni may kill this guard at any line. The second file voids what was handed on.
            for name, text in ((CAUGHT_UP, run), (POSTMASTER, identity(self.node.postmaster()))):
                if not (path := self.node.data / name).exists() or path.read_text() != text:
                    path.write_text(text)
            self.open_gate()
            self.earned_by = run

    def open_gate(self) -> None:
        """Lets the server stream from a primary, for as long as it runs."""
        if self.may_follow() and not self.is_gate_open():
            (self.node.data / GATE).write_text(SERVICE)

    def close_gate(self) -> None:
        (self.node.data / GATE).unlink(missing_ok=True)

    def is_gate_open(self) -> bool:
        gate = self.node.data / GATE
        return gate.exists() and gate.read_text() == SERVICE

    def await_promotion(self) -> None:
        (self.node.data / APPROVED).touch()
        self.close_gate()

    def may_follow(self) -> bool:
        return rules.may_follow((self.node.data / APPROVED).exists())

    def hand_on(self) -> None:
        """When Patroni stops a running server and starts it again at once, the disk stays the same."""
        with suppress(FileNotFoundError):
            if (server := (self.node.data / POSTMASTER).read_text()) == identity(self.node.postmaster()):
                now = time.clock_gettime(time.CLOCK_BOOTTIME)
                (self.node.data / HANDED_ON).write_text(f"{identity(self.node.patroni.pid)} {server} {now}")

    def inherit(self, run: str) -> None:
        with suppress(FileNotFoundError):
            giver, _, when = (self.node.data / HANDED_ON).read_text().rpartition(" ")
            last, current = (self.node.data / POSTMASTER).read_text(), self.node.postmaster()
            # The server that is being stopped must leave it for the next.
            if giver == f"{identity(self.node.patroni.pid)} {last}" and last != identity(current):
                stopped_for = start_ticks(current) / os.sysconf("SC_CLK_TCK") - float(when)
                if stopped_for < HAND_ON_SECONDS:
                    self.earn(run)


def end_stream(node: Node, me: Any) -> None:
    """A closed gate stops only new connections."""
    if receiver := node.ask(me, "SELECT pid FROM pg_stat_wal_receiver"):
        with suppress(psutil.NoSuchProcess):
            process = psutil.Process(receiver[0])
            process.terminate()
            process.wait(END_SECONDS)


def identity(pid: int) -> str:
    """Unlike its ID, this is never another process's."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot}/{pid}/{start_ticks(pid)}"


def start_ticks(pid: int) -> int:
    """When it began, on the clock that counts from the boot."""
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])
