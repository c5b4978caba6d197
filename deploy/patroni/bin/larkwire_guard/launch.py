"""Sees to a standby that needs more WAL before it takes connections. Patroni runs no callback until it does."""

import os
import signal
from typing import Any

from patroni import psycopg
from patroni.postgresql.misc import parse_lsn

from . import shape, wal
from .copies import control_file, give_up_disk, leave_earlier_release, proved_leader, timelines
from .folder import is_given_up, origin
from .node import Node, refuse
from .rules import Origin
from .trust import Trust, identity


class Launch:
    def __init__(self, node: Node, postmaster: int) -> None:
        self.node = node
        self.trust = Trust(node)
        self.postmaster, self.server = postmaster, identity(postmaster)
        self.fetched = (0, 0)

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
        refuse(shape.faults_of_members(node.members, view.record.members))
        if (own := origin(node.data, view)) != Origin.NATIVE:
            leave_earlier_release(node)
            return 1
        # The control file can only understate how far the server has got.
        if view.may_stream(own, timelines(node.data)[1]):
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
            give_up_disk(node, leader, timeline)
        elif last_file >= oldest and not self.trust.is_gate_open():
            self.feed(leader, timeline, control, max(start, oldest))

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
