"""The two ways in which a node's data is replaced by the primary's. Neither can be resumed if it is cut short."""

import os
import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

from patroni import psycopg

from .node import TIMELINE, WRITE_WAL, Node, leads_to, log

# `larkwire-postgres` starts no folder that has it. It is a FIFO, since pg_rewind deletes any file that its source lacks.
UNFINISHED = ".larkwire-unfinished"
# To Patroni, a folder with only such names is empty.
COPY = ".larkwire-copy"
# With these, Patroni gets as far as starting the server.
FIRST_OF_A_COPY = ("global", "PG_VERSION", "postgresql.conf", "postgresql.base.conf")


def rewind(node: Node, arguments: list[str]) -> int:
    data = node.data
    if (data / UNFINISHED).exists():
        return discard(data)
    if not (source := proved_source(node, arguments)):
        log.warning("not rewinding: nothing proves that the source holds every confirmed commit")
        return 1
    condemn(data)
    # Before version 16, pg_rewind takes the folder to be on its last checkpoint's timeline.
    checkpoint, latest = timelines(data)
    if checkpoint != latest and int((data / "PG_VERSION").read_text()) < 16:
        return discard(data)
    result = subprocess.run(["pg_rewind", "--progress", *arguments], stderr=subprocess.PIPE, check=False)
    sys.stderr.buffer.write(result.stderr)
    # It says that just before its first write.
    if result.returncode != 0 and (b"need to copy" in result.stderr or proved_source(node, arguments)):
        return discard(data)
    if result.returncode == 0 and not flush(node, source):
        return discard(data)
    reprieve(data)
    return result.returncode


def flush(node: Node, source: Any) -> bool:
    """The rewound folder is of no use without all that the source had written by now, even if the source crashes."""
    try:
        with node.session(source) as run:
            run("SET synchronous_commit = local")
            run(f"SELECT {WRITE_WAL}")
    except psycopg.Error:
        return False
    return True


def proved_leader(node: Node) -> tuple[Any, int] | None:
    """The holder of the key and its timeline, if it is a primary with every confirmed commit."""
    view = node.register.read()
    if view.holder != node.name and (leader := view.member(view.holder)):
        with suppress(psycopg.Error):
            if view.is_proved(timeline := node.ask(leader, f"SELECT {TIMELINE}")[0]):
                return leader, timeline
    return None


def proved_source(node: Node, arguments: list[str]) -> Any:
    source = arguments[arguments.index("--source-server") + 1]
    _, own = timelines(node.data)
    proved = proved_leader(node)
    return proved[0] if proved and leads_to(source, proved[0]) and proved[1] > own else None


def timelines(data: Path) -> tuple[int, int]:
    """That of a stopped server's last checkpoint, and the one that it is on."""
    lines = subprocess.check_output(["pg_controldata", data], text=True).splitlines()
    control = {name: value for name, _, value in (line.partition(":") for line in lines)}
    checkpoint = int(control["Latest checkpoint's TimeLineID"])
    return checkpoint, max(checkpoint, int(control["Min recovery ending loc's timeline"]))


def copy(data: Path, arguments: list[str]) -> int:
    """Patroni has found the folder empty, or emptied it."""
    data.mkdir(0o700, parents=True, exist_ok=True)
    empty(data / COPY)
    if status := subprocess.call(["pg_basebackup", *arguments, f"--pgdata={data / COPY}"]):
        return status
    condemn(data)
    for path in sorted((data / COPY).iterdir(), key=lambda path: path.name not in FIRST_OF_A_COPY):
        path.rename(data / path.name)
    data.chmod((data / COPY).stat().st_mode)
    (data / COPY).rmdir()
    sync(data)
    reprieve(data)
    return 0


def discard(data: Path) -> int:
    """Returns a failure, after which Patroni finds the folder empty and takes a copy."""
    log.warning("copying the primary afresh, since this data folder cannot be used")
    empty(data)
    return 1


def empty(data: Path) -> None:
    """What lets Patroni start the server goes last, so that this is done again if it is cut short."""
    if not data.exists():
        return
    for link in (data / "pg_wal", *data.glob("pg_tblspc/*")):
        if link.is_symlink():
            empty(link.resolve())
    for path in sorted(data.iterdir(), key=lambda path: (path.name == UNFINISHED, path.name in FIRST_OF_A_COPY)):
        if not path.is_dir() or path.is_symlink():
            path.unlink()
        elif path.name != "lost+found":
            shutil.rmtree(path)


def condemn(data: Path) -> None:
    if not (data / UNFINISHED).exists():
        os.mkfifo(data / UNFINISHED, 0o600)
    sync(data)


def reprieve(data: Path) -> None:
    (data / UNFINISHED).unlink()
    sync(data)


def sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
