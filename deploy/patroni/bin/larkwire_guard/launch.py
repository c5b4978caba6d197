"""Sees to a standby that needs more WAL before it takes connections. Patroni runs no callback until it does."""

import os
import signal
import subprocess
from typing import Any

from patroni import psycopg
from patroni.postgresql.misc import parse_lsn

from . import wal
from .copies import control_file, give_up_disk, proved_leader, timelines
from .folder import is_given_up
from .node import Node
from .standby import Stopwatch
from .trust import Trust, identity

# How long an archive gets to bring the next WAL file. Before the first, PostgreSQL may sync the whole data folder.
ARCHIVE_SECONDS = 600


class Launch:
    def __init__(self, node: Node, postmaster: int) -> None:
        self.node = node
        self.trust = Trust(node)
        self.postmaster, self.server = postmaster, identity(postmaster)
        self.fetched = (0, 0)
        self.growth = Stopwatch()

    def step(self) -> float | None:
        node, view = self.node, self.node.register.read()
        try:
            if identity(self.postmaster) != self.server:
                return None
            node.ask(view.member(node.name), "SELECT")
            return None
        except FileNotFoundError:
            return None
        except psycopg.Error:
            pass
        if is_given_up(node.data):
            # Patroni starts it again.
            self.trust.close_gate()
            os.kill(self.postmaster, signal.SIGQUIT)
            return None
        # The control file can only understate how far the server has got.
        if view.needs_no_entry(node.name) and timelines(node.data)[1] >= view.oldest_to_follow(node.name):
            self.trust.open_gate()
        if proved := proved_leader(node):
            self.catch_up(*proved)
        return 1

    def catch_up(self, leader: Any, timeline: int) -> None:
        node, control = self.node, control_file(self.node.data)
        # The primary's oldest WAL comes first, since this node's may be growing.
        oldest, size = node.ask(leader, wal.OLDEST)[0], int(control["Bytes per WAL segment"])
        start = parse_lsn(control["Latest checkpoint's REDO location"])
        last_file = max(start - start % size, wal.newest_file(node.data))
        # If the two meet, only the end of its last file may be missing. The primary's next file to go settles that.
        if last_file + size < oldest:
            if self.growth.seconds_at(last_file) > ARCHIVE_SECONDS or not self.may_have_an_archive():
                give_up_disk(node, leader, timeline)
        elif last_file >= oldest and not self.trust.is_gate_open():
            self.feed(leader, timeline, control, max(start, oldest))

    def may_have_an_archive(self) -> bool:
        data = self.node.data
        settings = f"{self.node.config['postgresql'].get('config_dir') or data}/postgresql.conf"
        command = ["postgres", "-C", "restore_command", "-D", str(data), f"--config-file={settings}"]
        result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        return result.returncode != 0 or bool(result.stdout.strip())

    def feed(self, leader: Any, timeline: int, control: dict[str, str], start: int) -> None:
        """Once it takes connections, `gate.py` does the rest."""
        node = self.node
        # Until then, a former primary's control file does not show whether it has diverged.
        if control["Database cluster state"] != "in archive recovery":
            return
        ends = wal.of_primary(node, leader)
        reached = parse_lsn(control["Minimum recovery ending location"])
        if max(ends) == timeline and reached <= ends.get(timelines(node.data)[1], -1):
            resumed = self.fetched[1] if self.fetched[0] == timeline else 0
            wal.fetch(node, leader, ends, max(start, resumed))
            self.fetched = (timeline, ends[timeline])
