"""The ways in which a node's data is replaced by the primary's."""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from patroni import psycopg
from patroni.postgresql.misc import parse_lsn
from psycopg.conninfo import make_conninfo

from . import wal
from .folder import COPY, READY, UNFINISHED, condemn, discard, empty, origin, replace, reprieve
from .node import TIMELINE, WRITE_WAL, Node, leads_to, log
from .rules import Origin, Replacement

# A second copy is begun only if the disk has this many times its size free. Other shards may share that disk.
ROOM_FOR_A_COPY = 1.25
RETRY_SECONDS = 5

STREAMING = """
    SELECT ARRAY(SELECT application_name FROM pg_stat_replication WHERE state = 'streaming' AND replay_lsn IS NOT NULL)
"""


def rewind(node: Node, arguments: list[str]) -> int:
    """Until the source's timeline is established, this folder may be one of only two that hold a commit."""
    if (node.data / UNFINISHED).exists():
        return discard(node.data)
    while not (node.data / READY).exists():
        if not (proved := proved_source(node, arguments)):
            log.warning("not rewinding: nothing proves that the source holds every confirmed commit")
            return 1
        source, timeline = proved
        if replacement(node, timeline) == Replacement.IN_PLACE:
            return rewind_in_place(node, source, arguments)
        copy_beside(node, source, timeline, until_established=True)
        if not (node.data / READY).exists() and replacement(node, timeline) != Replacement.IN_PLACE:
            # Patroni logs the reason only once this has ended. It then starts the server, and tries again.
            return 1
    replace(node.data, node.data / READY)
    return 0


def can_rewind(node: Node) -> bool:
    """The data of an earlier release is replaced while its server runs, so that it can report to an election."""
    return origin(node.data, node.register.read()) == Origin.NATIVE and proved_leader(node) is not None


def replacement(node: Node, primarys_timeline: int) -> Replacement:
    view = node.register.read()
    return view.replacement(origin(node.data, view), timelines(node.data)[1], primarys_timeline)


def rewind_in_place(node: Node, source: Any, arguments: list[str]) -> int:
    """It cannot be resumed or undone."""
    data, start = node.data, max(wal.of_primary(node, source).values())
    condemn(data)
    # Before version 16, pg_rewind takes the folder to be on its last checkpoint's timeline.
    checkpoint, latest = timelines(data)
    if checkpoint != latest and int((data / "PG_VERSION").read_text()) < 16:
        return discard(data)
    environment = node.with_password("rewind", "superuser")
    result = subprocess.run(
        ["pg_rewind", "--progress", *arguments], env=environment, stderr=subprocess.PIPE, check=False
    )
    sys.stderr.buffer.write(result.stderr)
    # It says that just before its first write.
    if result.returncode != 0 and (b"need to copy" in result.stderr or proved_source(node, arguments)):
        return discard(data)
    if result.returncode == 0 and not complete(node, source, start):
        return discard(data)
    reprieve(data)
    return result.returncode


def complete(node: Node, source: Any, start: int) -> bool:
    """The rewound folder cannot start without the source's WAL from the fork on, and all that it wrote meanwhile."""
    try:
        with node.session(source) as run:
            run("SET synchronous_commit = local")
            run(f"SELECT {WRITE_WAL}")
        wal.fetch(node, source, ends := wal.of_primary(node, source), start)
        # Without a label, pg_rewind found nothing to do.
        if (label := node.data / "backup_label").exists():
            for name, _, _ in wal.files(node, source, ends, parse_lsn(label.read_text().split()[3])):
                (node.data / "pg_wal" / name).stat()
    except (psycopg.Error, OSError) as error:
        log.warning("cannot fetch the WAL that the rewind needs: %s", error)
        return False
    return True


def give_up_disk(node: Node, leader: Any, timeline: int) -> None:
    """For a standby whose WAL ends before the primary's oldest."""
    log.warning("giving up this disk, which is older than all of the primary's WAL")
    if node.register.read().replacement_when_behind(node.ask(leader, STREAMING)[0]) == Replacement.IN_PLACE:
        # Patroni's own way of emptying the folder could be cut short, and would not be resumed.
        condemn(node.data)
    else:
        copy_beside(node, leader, timeline)


def leave_earlier_release(node: Node) -> None:
    """For a standby whose data is not native. Its gate is closed."""
    if (proved := proved_leader(node)) and replacement(node, proved[1]) == Replacement.BESIDE:
        copy_beside(node, *proved)


def copy_beside(node: Node, source: Any, timeline: int, until_established: bool = False) -> None:
    """Leaves the data as it is, and a whole copy in READY if it can."""

    def is_needed() -> bool:
        view = node.register.read()
        is_over = until_established and view.record.established == timeline
        return view.holder == source.name and view.is_proved(timeline) and not is_over

    size = sum(path.lstat().st_size for path in node.data.glob("base/*/*"))
    if shutil.disk_usage(node.data).free < size * ROOM_FOR_A_COPY:
        log.warning("waiting for another node to follow %s, since there is no room for a second copy", source.name)
    else:
        log.warning("copying %s beside this data folder, which may hold the only other copy of a commit", source.name)
        with TemporaryDirectory(prefix=COPY, dir=node.data, ignore_cleanup_errors=True) as folder:
            if back_up(node, source, Path(folder), is_needed):
                Path(folder).rename(node.data / READY)
                log.warning("the copy is whole, and replaces this data at the next start")
                return
    deadline = time.monotonic() + RETRY_SECONDS
    while time.monotonic() < deadline and is_needed():
        time.sleep(0.3)


def back_up(node: Node, source: Any, folder: Path, is_needed: Callable[[], bool]) -> bool:
    login = source.conn_kwargs(node.config["postgresql"]["authentication"]["replication"])
    login.pop("password", None)
    address = make_conninfo(**login)
    command = ["pg_basebackup", "--no-password", "--checkpoint=fast", f"--dbname={address}", f"--pgdata={folder}"]
    with subprocess.Popen(command, env=node.with_password("replication"), start_new_session=True) as backup:
        try:
            while backup.poll() is None and is_needed():
                time.sleep(0.3)
        finally:
            # Its WAL comes through a second process.
            with suppress(ProcessLookupError):
                os.killpg(backup.pid, signal.SIGKILL)
    return backup.returncode == 0


def proved_leader(node: Node) -> tuple[Any, int] | None:
    """The holder of the key and its timeline, if it is a primary with every confirmed commit."""
    view = node.register.read()
    if view.holder != node.name and (leader := view.member(view.holder)):
        with suppress(psycopg.Error):
            if view.is_proved(timeline := node.ask(leader, f"SELECT {TIMELINE}")[0]):
                return leader, timeline
    return None


def proved_source(node: Node, arguments: list[str]) -> tuple[Any, int] | None:
    source = arguments[arguments.index("--source-server") + 1]
    proved = proved_leader(node)
    if proved and leads_to(source, proved[0]) and replacement(node, proved[1]) != Replacement.NOT_YET:
        return proved
    return None


def control_file(data: Path) -> dict[str, str]:
    lines = subprocess.check_output(["pg_controldata", data], text=True, env={**os.environ, "LC_ALL": "C"}).splitlines()
    return {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}


def timelines(data: Path) -> tuple[int, int]:
    """That of a server's last checkpoint, and the one that it is on."""
    control = control_file(data)
    checkpoint = int(control["Latest checkpoint's TimeLineID"])
    return checkpoint, max(checkpoint, int(control["Min recovery ending loc's timeline"]))


def copy(node: Node, arguments: list[str]) -> int:
    """Patroni has found the folder empty, or emptied it."""
    data = node.data
    data.mkdir(0o700, parents=True, exist_ok=True)
    for leftover in data.glob(".larkwire-*"):
        if leftover.is_dir():
            empty(leftover)
            leftover.rmdir()
    command = ["pg_basebackup", "--no-password", *arguments, f"--pgdata={data / COPY}"]
    if status := subprocess.call(command, env=node.with_password("replication")):
        return status
    replace(data, data / COPY)
    return 0
