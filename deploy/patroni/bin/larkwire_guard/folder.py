"""Changes to a data folder as a whole. Each may be cut short at any point."""

import fcntl
import os
import shutil
import subprocess
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path

from .node import log
from .rules import Origin, Standing

# A folder's origin. The first is in every one that this guard has watched over, and so in its copies.
MARK, REPLAYED_UPGRADE = "larkwire.guard-2", "larkwire.upgrade"
# `larkwire-postgres` starts no folder that has it. It is a FIFO, since pg_rewind deletes any file that its source lacks.
UNFINISHED = ".larkwire-unfinished"
# Patroni ignores such names. A copy is being taken, waits for the server to stop, ...
COPY, READY = ".larkwire-copy", ".larkwire-ready"
# ... waits for the old data to go, and is being moved up.
WHOLE, MOVING = ".larkwire-whole", ".larkwire-moving"
# Patroni runs `larkwire-controldata` on any folder that has it, so it comes first and goes last.
VERSION = "PG_VERSION"
# With these, Patroni gets as far as `larkwire-postgres`.
STARTABLE = (VERSION, "global", "postgresql.conf", "postgresql.base.conf")


def origin(data: Path, standing: Standing) -> Origin:
    replayed = data / REPLAYED_UPGRADE
    return standing.origin((data / MARK).exists(), replayed.read_text() if replayed.exists() else None)


def prepare(data: Path) -> None:
    """For a shard's first folder, of which every other is a copy.

    Patroni unsets synchronous_standby_names on standbys, and sets it again as it promotes one. That takes effect only
    once the checkpointer is free, and edges take no payments until then. So it gets a default that no standby matches.
    """
    defaults = data / "postgresql.base.conf"
    with defaults.open("a") as file:
        file.write("synchronous_standby_names = nobody\n")
    sync(defaults)
    mark_as_native(data)


def mark_as_native(data: Path) -> None:
    if not (data / MARK).exists():
        (data / MARK).touch(0o600)
        sync(data)


def replace(data: Path, copy: Path) -> None:
    """The copy has to be synced, and the server stopped."""
    copy.rename(data / WHOLE)
    finish(data)


def discard(data: Path) -> int:
    """Returns a failure, after which Patroni finds the folder empty and takes a copy."""
    log.warning("copying the primary afresh, since this data folder cannot be used")
    condemn(data)
    empty(data, but=(UNFINISHED, *STARTABLE))
    (data / WHOLE).mkdir()
    finish(data)
    return 1


def finish(data: Path) -> None:
    """Goes on with a replacement from wherever it stopped."""
    whole, moving = data / WHOLE, data / MOVING
    with opened(data) as folder:
        fcntl.flock(folder, fcntl.LOCK_EX)
        os.fsync(folder)
        if whole.exists() and not (whole / VERSION).exists():
            empty(data, but=(WHOLE, VERSION))
            (data / VERSION).unlink(missing_ok=True)
            whole.rmdir()
        elif whole.exists():
            empty(data, but=(WHOLE, VERSION, "pg_wal"))
            empty(data / "pg_wal")
            whole.rename(moving)
        if moving.exists():
            for path in sorted(moving.iterdir(), key=lambda path: path.name != VERSION):
                os.fsync(folder)
                move(path, data / path.name)
            data.chmod(moving.stat().st_mode)
            moving.rmdir()
        os.fsync(folder)


def move(path: Path, place: Path) -> None:
    if not place.is_symlink():
        path.rename(place)
        return
    # The WAL is kept on a disk of its own.
    shutil.copytree(path, place, dirs_exist_ok=True)
    subprocess.run(["sync", "--file-system", place], check=True)
    shutil.rmtree(path)


def empty(folder: Path, but: Collection[str] = ()) -> None:
    if not folder.exists():
        return
    for link in (folder / "pg_wal", *folder.glob("pg_tblspc/*")):
        if link.is_symlink():
            empty(link.resolve())
    for path in folder.iterdir():
        if path.name in (*but, "lost+found"):
            continue
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink()
    sync(folder)


def condemn(data: Path) -> None:
    if not (data / UNFINISHED).exists():
        os.mkfifo(data / UNFINISHED, 0o600)
    sync(data)


def is_given_up(data: Path) -> bool:
    """Whether the next start replaces this data."""
    return any((data / mark).exists() for mark in (READY, UNFINISHED))


def reprieve(data: Path) -> None:
    """The next start keeps this data after all."""
    (data / UNFINISHED).unlink(missing_ok=True)
    if (data / READY).exists():
        # That start deletes it.
        (data / READY).rename(data / f"{COPY}-{os.getpid()}")
    sync(data)


def sync(path: Path) -> None:
    with opened(path) as descriptor:
        os.fsync(descriptor)


@contextmanager
def opened(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
