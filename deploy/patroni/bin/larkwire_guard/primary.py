"""Looks after a primary for as long as it runs."""

import os
import secrets
import signal
import time
from typing import Any

from patroni.psycopg import Error, quote_ident

from .folder import mark_as_native
from .node import ON_TRIAL, READ_ONLY, TIMELINE, WRITE_WAL, Node, log
from .register import View
from .room import IS_FULL, has_run_out, is_full, spend_reserve
from .rules import Duty, Position
from .trust import IS_TRUSTED, THIS_RUN, Trust

# How long a trial lasts before the log says so.
PATIENCE_SECONDS = 2

STATE = f"""
    SELECT {THIS_RUN}, {TIMELINE},
        (SELECT json_object_agg(application_name, replay_lsn - '0/0') FROM pg_stat_replication WHERE replay_lsn > '0/0')
    WHERE NOT pg_is_in_recovery()
"""
VOTES_AND_HAS_ROOM = f"SELECT pg_is_in_recovery() AND {IS_TRUSTED}, NOT {IS_FULL}"
DATABASES = "SELECT array_agg(datname::text) FROM pg_database WHERE datallowconn"
HAS_A_LEDGER = "SELECT to_regclass('larkwire.charter') IS NOT NULL"
# As an edge does when it misses a commit of its own.
DECLARE_LOSS = "UPDATE larkwire.ledger SET identity = {identity}, is_lost = true, has_gaps = true"


class Primary:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.trust = Trust(node)
        self.began = time.monotonic()
        self.is_open = False
        self.lets_others_rewind = False
        # A position past the WAL file in which this timeline began.
        self.clear_of_fork: int | None = None
        # The end of the WAL in which it has declared a loss.
        self.loss_declared_at: int | None = None

    def step(self) -> float:
        node, view = self.node, self.node.register.read()
        me = view.member(node.name)
        if view.holder != node.name or self.give_way_if_full(view) or not (state := node.ask(me, STATE)):
            return 0.1
        run, timeline, replayed = state
        followers: set[str] = set()
        if view.duty(timeline, 0) in (Duty.STAND_TRIAL, Duty.AWAIT_BOTH_STANDBYS):
            followers = self.followers(me, replayed or {}) & view.members
        if view.is_proved(timeline):
            self.trust.earn(run)
        match view.duty(timeline, len(followers)):
            case Duty.STAND_TRIAL:
                return self.stand_trial(view)
            case Duty.ESTABLISH:
                if node.register.write(view, view.record.establish(timeline)):
                    log.warning("established timeline %d, which %s follow", timeline, sorted(followers))
                return 0
            case Duty.SERVE if view.owes_a_loss:
                return self.declare_loss(view, replayed or {})
            case Duty.SERVE:
                self.serve(view)
                self.raise_watermark(view, timeline, replayed or {})
            case Duty.STOP:
                self.step_down(view, timeline)
                return 1
        return 0.5

    def followers(self, me: Any, replayed: dict[str, int]) -> set[str]:
        """The standbys that hold all of this timeline's past, and a part of it."""
        if self.clear_of_fork is None:
            # A node that has diverged can stream only while its WAL ends in the file of the fork. It reports that
            # end as flushed, and no commit before it would wait.
            with self.node.session(me) as run:
                run("SELECT pg_switch_wal()")
                self.clear_of_fork = run(f"SELECT {WRITE_WAL}")[0]
        return {name for name, lsn in replayed.items() if lsn >= self.clear_of_fork}

    def stand_trial(self, view: View) -> float:
        node, me = self.node, view.member(self.node.name)
        if time.monotonic() - self.began < PATIENCE_SECONDS:
            return 0.01
        if not self.lets_others_rewind:
            log.warning("taking no commit until one of %s follows", sorted(view.members - {node.name}))
            node.ask(me, f"{self.alter_rewinder()} SET {READ_ONLY} = off")
            self.lets_others_rewind = True
        return 0.3

    def declare_loss(self, view: View, replayed: dict[str, int]) -> float:
        """It stays read-only until that is on two disks, so no edge pays before it hears of the loss."""
        node, me = self.node, view.member(self.node.name)
        if self.loss_declared_at is None:
            for database in node.ask(me, DATABASES)[0]:
                with node.session(me, dbname=database) as run:
                    if run(HAS_A_LEDGER)[0]:
                        run(DECLARE_LOSS.format(identity=secrets.randbits(62) | 1 << 61))
                        log.warning("told the ledger in %s that it may have lost commits", database)
            self.loss_declared_at = node.ask(me, f"SELECT {WRITE_WAL}")[0]
        elif max(replayed.get(name, 0) for name in view.members) >= self.loss_declared_at:
            node.register.end_loss(view)
        return 0.1

    def serve(self, view: View) -> None:
        node = self.node
        if not self.is_open:
            with node.session(view.member(node.name)) as run:
                for setting in (READ_ONLY, ON_TRIAL):
                    run(f"ALTER SYSTEM RESET {setting}")
                run("SELECT pg_reload_conf()")
                run(f"{self.alter_rewinder()} RESET {READ_ONLY}")
            mark_as_native(node.data)
            self.is_open = True
        if not view.record_revision:
            node.register.write(view, view.record)

    def raise_watermark(self, view: View, timeline: int, replayed: dict[str, int]) -> None:
        """What a member has replayed is on two disks, as a confirmed commit is. So no sound failover falls short of it."""
        lsn = max(replayed.get(name, 0) for name in view.members)
        if lsn > (view.watermark.lsn if view.watermark.timeline == timeline else 0):
            self.node.register.note(view, Position(timeline, lsn))

    def give_way_if_full(self, view: View) -> bool:
        """Only if the other two can elect a successor by themselves, and both have room: a commit takes two disks.

        A primary that can commit nothing has nothing to lose, so for that a follower may be low on room.
        """
        node = self.node
        others = [view.member(name) for name in sorted(view.members - {node.name})]
        if not is_full(node.data) or view.is_paused or not all(others):
            return False
        try:
            votes, has_room = zip(*(node.ask(member, VOTES_AND_HAS_ROOM) for member in others), strict=True)
        except Error:
            return False
        if not all(votes) or not (all(has_room) or has_run_out(node.data)):
            return False
        for member, is_fit in zip(others, has_room, strict=True):
            if is_fit and not member.nofailover:
                log.warning("giving the key to %s, since this node's disk is full", member.name)
                spend_reserve(node.data)
                return node.register.give_key(view, member)
        return False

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
