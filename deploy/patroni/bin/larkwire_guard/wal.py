"""Reads what WAL a node holds, and fetches WAL in a way that acknowledges none of it."""

import os
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from patroni.postgresql.misc import parse_history

from .folder import MARK, REPLAYED_UPGRADE, opened, sync
from .node import IS_STARTED_BY_GUARD, TIMELINE, Node
from .room import IS_FULL
from .rules import Origin, Report, Standing
from .trust import IS_TRUSTED

# Each takes a session, and has to arrive within that session's limit.
CHUNK_BYTES = 1 << 20
# Where the header of a WAL page has that page's position.
PAGE_ADDRESS = 8

# The arguments of `Standing.origin`.
ORIGIN = f"(pg_stat_file('{MARK}', true)).size IS NOT NULL, pg_read_file('{REPLAYED_UPGRADE}', 0, 64, true)"
STANDBY = f"""
    SELECT pg_last_wal_replay_lsn() - '0/0',
        EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
                AND wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')),
        {IS_TRUSTED},
        {IS_FULL},
        {ORIGIN},
        ARRAY(SELECT current_setting('primary_conninfo')
              UNION ALL SELECT conninfo FROM pg_stat_wal_receiver WHERE conninfo <> '')
    WHERE pg_is_in_recovery() AND {IS_STARTED_BY_GUARD}
"""
# A file's name is its timeline, and then its position in two halves.
OLDEST = """
    SELECT min(('x' || substr(name, 9, 8))::bit(32)::bigint * 4294967296
        + ('x' || substr(name, 17, 8))::bit(32)::bigint * pg_size_bytes(current_setting('wal_segment_size')))::bigint
    FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'
"""


def of_standby(node: Node, standing: Standing, member: Any) -> tuple[Report, list[str]] | None:
    """Its report and where it may stream from, once it has replayed all that it has."""
    with node.session(member, replication="database") as run:
        timeline = int(run("IDENTIFY_SYSTEM")[1])
        if not (standby := run(STANDBY)):
            return None
        lsn, replayed_all, trusted, is_full, has_mark, replayed_upgrade, sources = standby
        ends = {**forks(run, timeline), timeline: int(lsn)}
        report = Report(ends, trusted, standing.origin(has_mark, replayed_upgrade), is_full)
        return (report, sources) if replayed_all and timeline == int(run("IDENTIFY_SYSTEM")[1]) else None


def of_primary(node: Node, member: Any) -> dict[int, int]:
    """Where each timeline in its history ends on its disk."""
    with node.session(member) as run:
        timeline, flushed = run(f"SELECT {TIMELINE}, pg_current_wal_flush_lsn() - '0/0'")
        return {**forks(run, timeline), timeline: int(flushed)}


def newest_file(data: Path) -> int:
    """Where the last WAL file of that folder begins. One that is kept for reuse has a later name than its header."""
    starts = [0]
    for path in (data / "pg_wal").glob("[0-9A-F]" * 24):
        with suppress(FileNotFoundError), opened(path) as file:
            starts.append(int.from_bytes(os.pread(file, 8, PAGE_ADDRESS), sys.byteorder))
    return max(starts)


def forks(run: Callable[[str], Any], timeline: int) -> dict[int, int]:
    return {parent: end for parent, end, _ in parse_history(history(run, timeline))}


def history(run: Callable[[str], Any], timeline: int) -> str:
    """The first timeline has none, nor has a number that was skipped."""
    return run(f"SELECT pg_read_file('pg_wal/{timeline:08X}.history', 0, {CHUNK_BYTES}, true)")[0] or ""


def files(node: Node, member: Any, ends: Mapping[int, int], start: int) -> Iterator[tuple[str, int, int]]:
    """Those that hold the WAL from `start` to `ends`: the name, the size, and how much of that is used."""
    size, last = node.ask(member, "SELECT pg_size_bytes(current_setting('wal_segment_size'))")[0], max(ends)
    for first in range(start - start % size, ends[last], size):
        # The file in which a timeline forks is named after the later one.
        timeline = min((it for it, end in ends.items() if end >= first + size), default=last)
        yield f"{timeline:08X}{first >> 32:08X}{first % (1 << 32) // size:08X}", size, min(size, ends[last] - first)


def fetch(node: Node, member: Any, ends: Mapping[int, int], start: int) -> None:
    """Extends this node's WAL, which is the member's up to `start`, to `ends`.

    It writes only what streaming would, and in place, so the server may be receiving the same WAL meanwhile.
    """
    folder, last = node.data / "pg_wal", max(ends)
    for name, size, length in files(node, member, ends, start):
        if not (folder / name).exists():
            create(folder / name, bytes(size))
        with opened(folder / name, os.O_WRONLY) as file:
            for offset in range(0, length, CHUNK_BYTES):
                wanted = min(CHUNK_BYTES, length - offset)
                if os.pwrite(file, read(node, member, name, offset, wanted), offset) != wanted:
                    raise OSError(f"only a part of {name} was copied")
            os.fsync(file)
    # PostgreSQL turns to the last of an unbroken row of these, so that one comes first.
    for timeline in range(last, 1, -1):
        if not (path := folder / f"{timeline:08X}.history").exists():
            with node.session(member) as run:
                create(path, history(run, timeline).encode())
    sync(folder)


def read(node: Node, member: Any, name: str, offset: int, length: int) -> bytes:
    """The member may have come back with another disk since the last call."""
    chunk, has_mark, replayed_upgrade = node.ask(
        member, f"SELECT pg_read_binary_file('pg_wal/{name}', {offset}, {length}), {ORIGIN}"
    )
    if not has_mark and node.register.read().origin(has_mark, replayed_upgrade) == Origin.FOREIGN:
        raise OSError(f"the data of {member.name} is from before `larkwire-guard upgrade`")
    return bytes(chunk)


def create(path: Path, content: bytes) -> None:
    """The file appears whole, unless the server has made it first."""
    draft = path.with_name(f"xlogtemp.{os.getpid()}")
    try:
        draft.touch(0o600)
        draft.write_bytes(content)
        sync(draft)
        with suppress(FileExistsError):
            path.hardlink_to(draft)
    finally:
        draft.unlink(missing_ok=True)
