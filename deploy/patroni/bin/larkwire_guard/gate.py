"""A server that has just started streams from nobody until its disk is known not to predate an election.

Otherwise an old disk could acknowledge the commits of a primary that was replaced, and has yet to find that out.
"""

from contextlib import suppress
from typing import Any

from patroni import psycopg

from . import wal
from .folder import MARK
from .node import Node, leads_to, log
from .register import View
from .rules import Report
from .trust import Trust

# How much of the primary's timeline is fetched. The first record would do.
PAST_THE_FORK = 1 << 16
# A primary has foreign data only if it was started without this guard, and has yet to be stopped.
IS_NATIVE = f"SELECT (pg_stat_file('{MARK}', true)).size IS NOT NULL"


class Gate:
    def __init__(self, node: Node, trust: Trust) -> None:
        self.node = node
        self.trust = trust
        self.fetched: int | None = None

    def try_to_open(self) -> None:
        node, view = self.node, self.node.register.read()
        if not (standby := wal.of_standby(node, view, view.member(node.name))):
            return
        own, sources = standby
        if view.holder == node.name or not (leader := view.member(view.holder)):
            return
        # The leader may be down or still a standby, or have dropped that WAL. The caller sees to those.
        with suppress(psycopg.Error):
            if not view.may_stream(own.origin, own.timeline):
                self.cross_the_fork(view, leader, own)
            elif all(leads_to(it, leader) for it in sources) and node.ask(leader, IS_NATIVE)[0]:
                self.trust.open_gate()

    def cross_the_fork(self, view: View, leader: Any, own: Report) -> None:
        """Patroni rewinds a node that has diverged."""
        ends = wal.of_primary(self.node, leader)
        timeline = max(ends)
        if view.is_proved(timeline) and own.is_part_of(ends) and self.fetched != timeline:
            fork = max(end for it, end in ends.items() if it != timeline)
            wal.fetch(self.node, leader, {**ends, timeline: min(ends[timeline], fork + PAST_THE_FORK)}, own.end)
            log.warning("fetched the WAL up to timeline %d from %s", timeline, leader.name)
            self.fetched = timeline
