"""Notices at once that the leader is gone or silent, and begins the election. To move the key is safe at any moment."""

import time
from datetime import UTC, datetime
from threading import Event
from typing import Any

from patroni import psycopg
from urllib3.exceptions import HTTPError

from .node import Node, log
from .register import View
from .rules import MEMBERS
from .trust import IS_TRUSTED

# The tag for how long a leader may be silent before its lease is ended. If it is set, a refusal waits as long.
TIMEOUT_TAG = "larkwire_primary_timeout"
TIMEOUT_SECONDS = 1.5
# The leader answers this often. It waits in the server, so the connection's end shows at once.
PING = "SELECT pg_sleep(0.1)"
PINGS_A_SESSION = 20
# After so long a silence its Patroni is asked. That takes a second, so it ends just after the timeout.
SUSPECT_SECONDS = 0.65
# How long a standby leaves the key to one that has received more, which would win it in a second election.
YIELD_SECONDS = 0.3

# Whether a standby can vote, what it has received, and the seconds since it heard its primary, if it is connected.
HEARING = f"""
    SELECT pg_is_in_recovery() AND {IS_TRUSTED}, coalesce(pg_last_wal_receive_lsn() - '0/0', 0),
        (SELECT extract(epoch FROM now() - last_msg_receipt_time) FROM pg_stat_wal_receiver WHERE status = 'streaming')
"""


class Sentry:
    """`listen` and `judge` run side by side, since the first can wait seconds for a silent server."""

    def __init__(self, node: Node) -> None:
        self.node = node
        tag = node.config.get("tags", {}).get(TIMEOUT_TAG)
        self.timeout = TIMEOUT_SECONDS if tag is None else float(tag)
        self.heeds_refusals = tag is None
        # When the holder of that revision of the key last answered, or was first seen.
        self.key_revision = 0
        self.answered = time.monotonic()
        # It is set while that holder's server ends or refuses sessions. One that is silent does neither.
        self.is_shut = Event()
        self.patroni_failed = 0.0
        # When this node or its way to the leader last stalled.
        self.stalled = time.monotonic()

    def leader(self, view: View | None) -> Any:
        """The member to watch, if this node is a standby of another."""
        if not view or view.holder == self.node.name or not (self.node.data / "standby.signal").exists():
            return None
        return view.member(view.holder)

    def listen(self) -> float:
        view = self.node.register.last_view
        if not (view and (leader := self.leader(view))):
            return 0.1
        asked = time.monotonic()
        try:
            with self.node.session(leader) as run:
                for _ in range(PINGS_A_SESSION):
                    if view.key_revision != self.node.register.last_key_revision:
                        break
                    asked = time.monotonic()
                    run(PING)
                    self.hear(view)
        except psycopg.Error:
            if view.key_revision == self.key_revision and time.monotonic() - asked < SUSPECT_SECONDS:
                self.is_shut.set()
            return 0.1
        return 0

    def hear(self, view: View) -> None:
        now = time.monotonic()
        if view.key_revision == self.key_revision:
            if now - self.answered > SUSPECT_SECONDS:
                self.stalled = now
            self.answered = now
            self.is_shut.clear()

    def judge(self) -> float:
        register = self.node.register
        # A lost machine can take etcd's leader with it, so a silent leader is judged by what etcd said before.
        view = register.read() if self.is_shut.wait(0.05) else register.last_view
        if not view or not (leader := self.leader(view)) or view.key_revision != self.key_revision:
            self.key_revision, self.answered = view.key_revision if view else 0, time.monotonic()
            self.is_shut.clear()
            return 0
        if not self.is_shut.is_set() and self.silence() < SUSPECT_SECONDS:
            return 0
        is_switching = self.is_shut.is_set() and self.is_candidate(view)
        is_down = is_switching or not self.has_patroni(leader)
        if not is_down:
            # A Patroni that answers looks after its own PostgreSQL.
            self.answered = time.monotonic()
        elif self.heeds_refusals and self.is_shut.is_set() or is_switching or self.silence() > self.timeout:
            self.depose_if_unheard(view, is_switching)
        return 0.02 if is_switching else 0.1

    def silence(self) -> float:
        return time.monotonic() - self.answered

    def is_candidate(self, view: View) -> bool:
        """Of a switchover that is due. Patroni would wait a second to give the key up, and the third node two more."""
        asked = view.cluster.failover
        if not asked or asked.leader not in (None, "", view.holder):
            return False
        is_due = not asked.scheduled_at or asked.scheduled_at <= datetime.now(UTC)
        return is_due and asked.candidate in (None, "", self.node.name)

    def has_patroni(self, leader: Any) -> bool:
        """A silent one takes a second to ask, so its failure counts for a moment, in which the rest may fall into place."""
        if self.answered < self.patroni_failed and time.monotonic() - self.patroni_failed < SUSPECT_SECONDS:
            return False
        try:
            self.node.status(leader)
        except HTTPError:
            self.patroni_failed = time.monotonic()
            return False
        return True

    def depose_if_unheard(self, view: View, is_switching: bool) -> None:
        """Only if the shard can commit nothing as it is, and the other nodes can elect a successor."""
        if not (voters := hear_voters(self.node, view)):
            return
        heard = [seconds for _, seconds in voters.values() if seconds is not None]
        if not heard and self.is_shut.is_set() and (is_switching or self.heeds_refusals):
            reason = "has stopped for a switchover" if is_switching else "has closed every connection"
        elif self.silence() > self.timeout and all(seconds > self.timeout for seconds in heard):
            reason = f"no standby has heard for {self.timeout:g} s"
        else:
            return
        if not is_switching and voters[self.node.name][0] < max(received for received, _ in voters.values()):
            time.sleep(YIELD_SECONDS)
        take_key(self.node, view, f"ending the lease of {view.holder}, which {reason}")


def hear_voters(node: Node, view: View) -> dict[str, tuple[int, float | None]] | None:
    """What the two members besides the leader have received, and how long ago, if both can vote."""
    others = [view.member(name) for name in sorted(view.members - {view.holder})]
    if len(others) != MEMBERS - 1 or not all(others):
        return None
    answers = {member.name: node.ask(member, HEARING) for member in others}
    if not all(trusted for trusted, _, _ in answers.values()):
        return None
    return {name: (received, heard) for name, (_, received, heard) in answers.items()}


def take_key(node: Node, view: View, reason: str) -> None:
    """The election passes it on if another node holds more."""
    me = view.member(node.name)
    node.own_etcd.await_leader(node.register.dcs._client)
    if not view.is_paused and not me.nofailover and node.register.give_key(view, me):
        log.warning(reason)
    node.register.read()
