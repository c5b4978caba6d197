"""Looks after a primary for as long as it runs."""

import os
import signal
import time
from dataclasses import replace
from typing import Any

from patroni.psycopg import quote_ident

from .node import READ_ONLY, TIMELINE, WRITE_WAL, Node, end_read_only, log
from .register import FEWEST_NODES, View
from .trust import THIS_RUN, Trust

# How long a trial lasts before the log says so.
PATIENCE_SECONDS = 2

STATE = f"""
    SELECT {THIS_RUN}, {TIMELINE}, pg_current_wal_flush_lsn() - '0/0',
        (SELECT json_object_agg(application_name, replay_lsn - '0/0') FROM pg_stat_replication WHERE replay_lsn > '0/0')
    WHERE NOT pg_is_in_recovery()
"""


class Primary:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.trust = Trust(node)
        self.began = time.monotonic()
        self.is_open = False
        self.lets_others_rewind = False
        # A position past the WAL file in which this timeline began.
        self.clear_of_fork: int | None = None
        # Members that are gone, and a position that covers all that they acknowledged.
        self.gone: tuple[set[str], int] = (set(), 0)

    def step(self) -> float:
        node, view = self.node, self.node.register.read()
        me = view.member(node.name)
        if view.holder != node.name or not (state := node.ask(me, STATE)):
            return 0.1
        run, timeline, flushed, replayed = state
        replayed = {name: lsn for name, lsn in (replayed or {}).items() if name in view.members}
        if view.is_on_trial(timeline):
            self.trust.earn(run)
            return self.stand_trial(view, timeline, replayed)
        if not view.is_current(timeline):
            self.step_down(view, timeline)
            return 1
        if not self.is_open:
            self.open(me)
        if timeline == view.record.established:
            self.trust.earn(run)
            self.note_members(view, flushed, replayed)
        elif len(self.followers(me, replayed)) >= view.size - 2:
            # No election here began this timeline.
            node.register.write(view, replace(view.record, established=timeline, reserved=timeline))
        return 0.5

    def followers(self, me: Any, replayed: dict[str, int]) -> set[str]:
        """The members that hold all of this timeline's past, and a part of it."""
        if self.clear_of_fork is None:
            # A node that has diverged can stream only while its WAL ends in the file of the fork. It reports that
            # end as flushed, and no commit before it would wait.
            with self.node.session(me) as run:
                run("SELECT pg_switch_wal()")
                self.clear_of_fork = run(f"SELECT {WRITE_WAL}")[0]
        return {name for name, lsn in replayed.items() if lsn >= self.clear_of_fork}

    def stand_trial(self, view: View, timeline: int, replayed: dict[str, int]) -> float:
        node, me = self.node, view.member(self.node.name)
        followers = self.followers(me, replayed)
        if len(followers) >= view.size - 2:
            node.register.write(view, replace(view.record, established=timeline))
            return 0
        if time.monotonic() - self.began < PATIENCE_SECONDS:
            return 0.05
        if not self.lets_others_rewind:
            log.warning("taking no commit until one of %s follows", sorted(view.members - followers - {node.name}))
            node.ask(me, f"{self.alter_rewinder()} SET {READ_ONLY} = off")
            self.lets_others_rewind = True
        return 0.3

    def open(self, me: Any) -> None:
        with self.node.session(me) as run:
            end_read_only(run)
            run(f"{self.alter_rewinder()} RESET {READ_ONLY}")
        self.trust.open_gate()
        self.is_open = True

    def alter_rewinder(self) -> str:
        """Patroni rewinds a node only from a server on which its login can write."""
        settings = self.node.config["postgresql"]
        login = {**settings["authentication"]["superuser"], **settings["authentication"].get("rewind", {})}
        database = settings.get("database", "postgres")
        return f"ALTER ROLE {quote_ident(login['username'])} IN DATABASE {quote_ident(database)}"

    def step_down(self, view: View, timeline: int) -> None:
        """Patroni lets a running primary take a vacant key unchecked. Once stopped, it has to win an election."""
        if not view.is_paused:
            log.warning("stopping, since the lead of timeline %d has passed to another node meanwhile", timeline)
            self.trust.hand_on()
            os.kill(self.node.postmaster(), signal.SIGQUIT)

    def note_members(self, view: View, flushed: int, replayed: dict[str, int]) -> None:
        """A member that is gone, or has become a bystander, is forgotten once three or more others all hold whatever it acknowledged."""
        members = {*view.known, *replayed, self.node.name}
        gone = members - ((view.present | replayed.keys()) - view.bystanders) - set(view.cluster.sync.members)
        if gone != self.gone[0]:
            self.gone = (gone, flushed)
        standbys = members - gone - {self.node.name}
        if len(standbys) >= FEWEST_NODES - 1 and all(replayed.get(name, 0) >= self.gone[1] for name in standbys):
            members -= gone
        if sorted(members) != view.record.members:
            self.node.register.write(view, replace(view.record, members=sorted(members)))
