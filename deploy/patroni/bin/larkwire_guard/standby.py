"""Looks after a standby for as long as it runs."""

import time

from patroni import psycopg
from patroni.postgresql.misc import parse_history

from . import shape, wal
from .copies import give_up_disk, leave_earlier_release
from .folder import is_given_up, origin
from .gate import Gate
from .node import TIMELINE, WRITE_WAL, Node, Settings, log
from .register import View
from .room import is_full
from .rules import Origin, Position, has_caught_up
from .sentry import Sentry, hear_voters, take_key
from .trust import THIS_RUN, Trust, end_stream

# How long a preferred node follows, with no stall, before it takes the lead back.
SETTLE_SECONDS = 10
# How long a leader may answer, and yet send no WAL, before its lease is ended.
STALL_SECONDS = 15
# How long Patroni's own race gets to fill a vacant key.
VACANCY_SECONDS = 6

OWN = f"""
    SELECT {THIS_RUN}, pg_last_wal_replay_lsn() - '0/0',
        (SELECT received_tli FROM pg_stat_wal_receiver WHERE status = 'streaming')
    WHERE pg_is_in_recovery()
"""
PRIMARY = f"SELECT pg_current_wal_flush_lsn() - '0/0', {TIMELINE}"


class Stopwatch:
    """Times how long something has stayed the same."""

    def __init__(self) -> None:
        self.value: object = None
        self.since = time.monotonic()

    def seconds_at(self, value: object) -> float:
        if value != self.value:
            self.value, self.since = value, time.monotonic()
        return time.monotonic() - self.since


class Standby:
    def __init__(self, node: Node, sentry: Sentry) -> None:
        self.node = node
        self.sentry = sentry
        self.trust = Trust(node)
        self.gate = Gate(node, self.trust)
        self.goal: tuple[str, Position] | None = None
        self.faults = ""
        self.key, self.replay, self.all_received, self.in_step = (Stopwatch() for _ in range(4))

    def step(self) -> float:
        node, view = self.node, self.node.register.read()
        me, leader = view.member(node.name), view.member(view.holder)
        if not (own := node.ask(me, OWN)):
            return 0.5
        if is_given_up(node.data):
            # The next start replaces this data, so it must acknowledge nothing more.
            self.trust.close_gate()
            node.rest(me, "POST", "restart", {})
            return 0.5
        run, replayed, _ = own
        self.trust.inherit(run)
        if self.is_refused(view):
            return 1
        held_for = self.key.seconds_at((view.holder, view.key_revision))
        stuck_for = self.replay.seconds_at((view.key_revision, replayed))
        if not view.holder and held_for > VACANCY_SECONDS:
            take_key(node, view, "taking the vacant key")
        if not self.trust.may_follow():
            if leader and leader is not me:
                # It won an election, and lost the key. Patroni restarts nothing while it may still promote.
                node.rest(me, "POST", "restart", {})
            return 0.3
        if origin(node.data, view) != Origin.NATIVE:
            leave_earlier_release(node)
            return 0.3
        if not self.trust.is_gate_open():
            self.gate.try_to_open()
        if not leader or leader is me:
            return 0.3
        try:
            # An idle primary is made to write, so that one which cannot stands out.
            primary = node.ask(leader, f"{PRIMARY}, {WRITE_WAL}" if stuck_for > 1 else PRIMARY)
        except psycopg.Error:
            primary = None
        if stuck_for > 1 or not primary:
            self.depose_if_stalled(view)
        is_in_step = bool(primary) and self.catch_up(run, primary[:2], stuck_for)
        steady_for = self.in_step.seconds_at((is_in_step, view.key_revision, self.sentry.stalled))
        if is_in_step and steady_for > SETTLE_SECONDS:
            self.take_lead_back(view)
        return 1 if is_in_step else 0.3

    def is_refused(self, view: View) -> bool:
        """A node of another shape streams from nobody, so no commit waits for it and the shard shows as degraded."""
        node, me = self.node, view.member(self.node.name)
        faults = list(shape.faults_of_members(node.members, view.record.members))
        # Patroni publishes `nosync` by itself before it stops a server, so the files have the last word.
        if any(shape.faults_of_tags(node.name, me.tags)):
            faults += shape.faults_of_tags(node.name, Settings().config.get("tags", {}))
        if self.faults != (reasons := "; ".join(faults)) and reasons:
            log.warning("refusing this node: %s", reasons)
        self.faults = reasons
        if faults:
            self.trust.close_gate()
            end_stream(node, me)
        return bool(faults)

    def catch_up(self, run: str, primary: tuple[int, int], stuck_for: float) -> bool:
        """The primary's position, and the word that it is the current one, have to be from after this run began."""
        node, view = self.node, self.node.register.read()
        me, (flushed, timeline) = view.member(node.name), primary
        if not view.is_proved(timeline):
            return False
        if not self.goal or self.goal[0] != run or self.goal[1].timeline != timeline:
            self.goal = (run, Position(timeline, flushed))
        run, replayed, followed = node.ask(me, OWN)
        if run == self.goal[0] and has_caught_up(Position(followed, replayed), self.goal[1]):
            self.trust.earn(run)
            return True
        if followed == timeline or stuck_for < 1:
            return False
        leader = view.member(view.holder)
        if followed is None and replayed < node.ask(leader, wal.OLDEST)[0]:
            self.trust.close_gate()
            give_up_disk(node, leader, timeline)
        elif stuck_for > STALL_SECONDS and self.is_misled(timeline, replayed):
            log.warning("restarting, to leave a timeline that was given up")
            self.replay = Stopwatch()
            node.rest(me, "POST", "restart", {})
        return False

    def is_misled(self, timeline: int, replayed: int) -> bool:
        """PostgreSQL turns only to a descendant of the last timeline that it heard of, even if it has none of that."""
        history = self.node.data / f"pg_wal/{timeline:08X}.history"
        return history.exists() and replayed <= max(fork for _, fork, _ in parse_history(history.read_text()))

    def depose_if_stalled(self, view: View) -> None:
        """The leader's disk may hang, or no standby may reach it. `sentry.py` sees to a leader that is silent."""
        if voters := hear_voters(self.node, view):
            received = [position for position, _ in voters.values()]
            stalled_for = self.all_received.seconds_at((view.key_revision, received))
            if stalled_for > max(STALL_SECONDS, self.sentry.timeout):
                reason = f"ending the lease of {view.holder}, which has sent no WAL for {stalled_for:.0f} s"
                take_key(self.node, view, reason)

    def take_lead_back(self, view: View) -> None:
        """Otherwise failovers would gather every shard's primary on one machine."""
        me, leader, cluster = view.member(self.node.name), view.member(view.holder), view.cluster
        is_preferred = me.failover_priority > leader.failover_priority and me.name in cluster.sync.voters
        if is_preferred and not cluster.failover and not view.is_paused and not is_full(self.node.data):
            log.warning("taking the lead back from %s", leader.name)
            self.in_step = Stopwatch()
            self.node.rest(leader, "POST", "switchover", {"leader": leader.name, "candidate": me.name})
