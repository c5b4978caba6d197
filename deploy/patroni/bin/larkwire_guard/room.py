"""Tells the other nodes when this one cannot write, and keeps enough of its disk back for it to vote."""

import os
import shutil
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryFile

from .folder import opened
from .node import Node, log

# One file in the data folder, under the second name while the disk is full. To rename it takes no room.
RESERVE, FULL = ".larkwire-reserve", ".larkwire-full"
# Patroni cannot turn a standby to a candidate without writing its settings.
RESERVE_BYTES = 2 << 20
# A failover takes two new WAL files on the successor and on its follower: that of the fork, and that of the trial.
ROOM_BYTES = 40 << 20
LAST_BYTES = 1 << 20

IS_FULL = f"(pg_stat_file('{FULL}', true)).size IS NOT NULL"


class Room:
    def __init__(self, node: Node) -> None:
        self.node = node
        # That of the leader key when the disk last had room.
        self.key_revision: int | None = None

    def step(self) -> float:
        data, key_revision = self.node.data, self.node.register.last_key_revision
        # The folder may be in the middle of its replacement.
        with suppress(FileNotFoundError):
            if can_write(data):
                self.key_revision = key_revision
                (data / FULL).unlink(missing_ok=True)
                if (data / "postmaster.pid").exists():
                    keep_reserve(data)
            elif not is_full(data):
                (data / RESERVE).touch(0o600)
                (data / RESERVE).rename(data / FULL)
                log.warning("this node's disk is full, so it leads only if no other node can")
                return 0
            else:
                self.free_room_for_an_election()
        return 1

    def free_room_for_an_election(self) -> None:
        """It asks etcd itself, since the guard's other chores do not while the server is down."""
        node, view = self.node, self.node.register.read()
        if view.holder == node.name and (node.data / "standby.signal").exists():
            # A candidate may yet have to pass the key on, and follow.
            spend_reserve(node.data, keep=RESERVE_BYTES // 4)
        elif view.key_revision != self.key_revision:
            spend_reserve(node.data)


def is_full(data: Path) -> bool:
    return (data / FULL).exists()


def has_run_out(data: Path) -> bool:
    """Whether no table can grow, so that commits fail. A disk that is only low still takes them."""
    return shutil.disk_usage(data).free < LAST_BYTES or not takes_a_file(data)


def spend_reserve(data: Path, keep: int = 0) -> None:
    """Only for an election, or whatever has filled the disk would take this too."""
    with suppress(FileNotFoundError):
        os.truncate(data / FULL, min(keep, (data / FULL).stat().st_size))


def keep_reserve(data: Path) -> None:
    with opened(data / RESERVE, os.O_RDWR | os.O_CREAT) as file:
        if os.fstat(file).st_size < RESERVE_BYTES:
            # A file system may compress zeros.
            os.write(file, os.urandom(RESERVE_BYTES))


def can_write(data: Path) -> bool:
    # To spend the reserve gives a disk no room.
    spent = RESERVE_BYTES - sum((data / name).stat().st_size for name in (RESERVE, FULL) if (data / name).exists())
    if min(shutil.disk_usage(data).free - spent, shutil.disk_usage(data / "pg_wal").free) < ROOM_BYTES:
        return False
    return takes_a_file(data)


def takes_a_file(data: Path) -> bool:
    """A user's quota, or the last inode, shows only to one who tries."""
    try:
        with TemporaryFile(buffering=0, prefix=".larkwire-probe", dir=data) as probe:
            probe.write(b"?")
    except OSError:
        return False
    return True
