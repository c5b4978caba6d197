"""Sees to a standby that needs more WAL before it takes connections. Patroni runs no callback until it does."""

import os
import signal
from collections.abc import Mapping
from typing import Any

from patroni import psycopg
from patroni.postgresql.misc import parse_lsn

from . import shape, wal
from .copies import control_file, give_up_disk, leave_earlier_release, proved_leader, timelines
from .folder import is_given_up, origin
from .node import Node, refuse
from .rules import Origin
from .trust import Trust, identity

# Fields of the control file.
REDO = "Latest checkpoint's REDO location"
FILE_BYTES = "Bytes per WAL segment"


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
        elif self.trust.is_gate_open() and view.holder != node.name and (candidate := view.member(view.holder)):
            # The election may need this node's word, and nobody streams from a candidate.
            standby = wal.of_standby(node, view, candidate)
            if standby and standby[0].origin == Origin.NATIVE:
                self.feed(candidate, standby[0].ends, timelines(node.data)[1])
        return 1

    def catch_up(self, leader: Any, timeline: int) -> None:
        node, control = self.node, control_file(self.node.data)
        # The primary's oldest WAL comes first, since this node's may be growing.
        oldest = node.ask(leader, wal.OLDEST)[0]
        # If the two meet, only the end of its last file may be missing. The primary's next file to go settles that.
        if self.last_file(control) + int(control[FILE_BYTES]) < oldest:
            give_up_disk(node, leader, timeline)
        elif not self.trust.is_gate_open():
            self.feed(leader, wal.of_primary(node, leader), timeline)

    def feed(self, leader: Any, ends: Mapping[int, int], timeline: int) -> None:
        """Once it takes connections, `gate.py` does the rest."""
        node, control = self.node, control_file(self.node.data)
        oldest = node.ask(leader, wal.OLDEST)[0]
        # In any other state, a former primary's control file does not show whether it has diverged.
        if control["Database cluster state"] != "in archive recovery" or self.last_file(control) < oldest:
            return
        reached = parse_lsn(control["Minimum recovery ending location"])
        if max(ends) == timeline and reached <= ends.get(timelines(node.data)[1], -1):
            resumed = self.fetched[1] if self.fetched[0] == timeline else 0
            wal.fetch(node, leader, ends, max(parse_lsn(control[REDO]), oldest, resumed))
            self.fetched = (timeline, ends[timeline])

    def last_file(self, control: dict[str, str]) -> int:
        """Where this node's last WAL file begins."""
        start = parse_lsn(control[REDO])
        return max(start - start % int(control[FILE_BYTES]), wal.newest_file(self.node.data))
