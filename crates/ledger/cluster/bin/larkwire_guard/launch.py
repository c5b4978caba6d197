"""Sees to a standby that needs more WAL before it takes connections. Patroni runs no callback until it does."""

from patroni import psycopg
from patroni.postgresql.misc import parse_lsn

from . import wal
from .copies import control_file, proved_leader, timelines
from .node import Node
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
            if self.trust.is_gate_open() or identity(self.postmaster) != self.server:
                return None
            node.ask(view.member(node.name), "SELECT")
            return None
        except FileNotFoundError:
            return None
        except psycopg.Error:
            pass
        # The control file can only understate how far the server has got.
        if view.needs_no_entry(node.name) and timelines(node.data)[1] >= view.oldest_to_follow(node.name):
            self.trust.open_gate()
        else:
            self.feed()
        return 1

    def feed(self) -> None:
        """Once it takes connections, `gate.py` does the rest."""
        node, control = self.node, control_file(self.node.data)
        # Until then, a former primary's control file does not show whether it has diverged.
        if control["Database cluster state"] != "in archive recovery" or not (proved := proved_leader(node)):
            return
        leader, timeline = proved
        ends = wal.of_primary(node, leader)
        reached = parse_lsn(control["Minimum recovery ending location"])
        if max(ends) == timeline and reached <= ends.get(timelines(node.data)[1], -1):
            start = parse_lsn(control["Latest checkpoint's REDO location"])
            resumed = self.fetched[1] if self.fetched[0] == timeline else 0
            wal.fetch(node, leader, ends, max(start, resumed, node.ask(leader, wal.OLDEST)[0]))
            self.fetched = (timeline, ends[timeline])
