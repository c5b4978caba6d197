"""Whether this node still holds every commit that it has vouched for. One that restarts may have an old disk."""

import time
from contextlib import suppress
from pathlib import Path

from .node import Settings

# These are in the data folder. Each names a process, so it is void after a restart or a restore.
CAUGHT_UP = "larkwire.caught-up"
POSTMASTER = "larkwire.postmaster"
HANDED_ON = "larkwire.handed-on"
HAND_ON_SECONDS = 60

THIS_RUN = "extract(epoch FROM pg_postmaster_start_time())::text"
IS_TRUSTED = f"pg_read_file('{CAUGHT_UP}', 0, 64, true) IS NOT DISTINCT FROM {THIS_RUN}"


class Trust:
    def __init__(self, node: Settings) -> None:
        self.node = node
        self.earned_by: str | None = None

    def earn(self, run: str) -> None:
        if run != self.earned_by:
            (self.node.data / POSTMASTER).write_text(identity(self.node.postmaster()))
            (self.node.data / CAUGHT_UP).write_text(run)
            self.earned_by = run

    def hand_on(self) -> None:
        """When Patroni stops a running server and starts it again at once, the disk stays the same."""
        with suppress(FileNotFoundError):
            if (self.node.data / POSTMASTER).read_text() == identity(self.node.postmaster()):
                (self.node.data / HANDED_ON).write_text(f"{identity(self.node.patroni.pid)} {time.monotonic()}")

    def inherit(self, run: str) -> None:
        with suppress(FileNotFoundError):
            patroni, _, when = (self.node.data / HANDED_ON).read_text().partition(" ")
            # The server that is being stopped must leave it for the next.
            if (self.node.data / POSTMASTER).read_text() != identity(self.node.postmaster()):
                (self.node.data / HANDED_ON).unlink()
                if patroni == identity(self.node.patroni.pid) and time.monotonic() - float(when) < HAND_ON_SECONDS:
                    self.earn(run)


def identity(pid: int) -> str:
    """Unlike its ID, this is never another process's."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    started = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    return f"{boot}/{pid}/{started}"
