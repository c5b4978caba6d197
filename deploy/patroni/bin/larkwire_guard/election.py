"""The proof that the holder of the leader key has every confirmed commit."""

import os
import sys
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from patroni import psycopg
from urllib3.exceptions import HTTPError

from . import wal
from .node import ON_TRIAL, READ_ONLY, Node, leads_to, log
from .register import Record, View
from .standby import Stopwatch
from .wal import Report

# An operator creates it in the data folder to let the node lead without proof.
FORCE = "larkwire.force"
# How long the candidate's own server may refuse to answer before the election is given up.
DOWN_SECONDS = 3
# How long a node that no commit waits for may try to win. It may never report, and holding the key makes it count.
BYSTANDER_SECONDS = 5


@dataclass(frozen=True)
class Tally:
    view: View
    reports: Mapping[str, Report]

    @property
    def established(self) -> int:
        record = self.view.record
        holders = [it for name, it in self.reports.items() if name != record.winner and record.reserved in it.ends]
        # The last winner got as far as having its followers, and all that was left was to record that.
        had_followers = sum(it.trusted for it in holders) >= self.view.size - 2
        # A node of an earlier release may have begun a timeline of that number.
        is_taken = had_followers or not all(it.guarded for it in holders)
        timelines = (timeline for report in self.reports.values() for timeline in report.ends)
        return max([record.reserved if is_taken else record.established, *filter(record.may_have_confirmed, timelines)])

    def position(self, name: str) -> int:
        """How much it has of the established timeline. No later one has confirmed anything."""
        return self.reports[name].ends.get(self.established, 0)

    def is_abandoned(self, name: str) -> bool:
        """Whether it is on a timeline that no election here began, and two nodes may hold a commit past its fork."""
        record = self.view.record
        ends = {other: report.ends.get(record.established, 0) for other, report in self.reports.items()}
        is_unrecorded = self.established > record.reserved and self.position(name) > 0
        return is_unrecorded and sum(end > ends[name] for end in ends.values()) > 1

    def proves(self, name: str) -> bool:
        """A commit is on two nodes, of which one may have an old disk."""
        covered = [
            report
            for other, report in self.reports.items()
            if self.position(other) <= self.position(name)
            and not report.contradicts(self.reports[name], self.established)
        ]
        is_enough = len(covered) == self.view.size or sum(report.trusted for report in covered) >= self.view.size - 1
        return is_enough and self.position(name) > 0 and not self.is_abandoned(name)


def win(node: Node) -> bool:
    """Patroni keeps the leader key while this waits, so the other nodes leave the former primary for this one."""
    return node.repeat(Election(node).step)


class Election:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.pool = ThreadPoolExecutor(32)
        self.key_revision: int | None = None
        self.key = Stopwatch()
        self.complaint: str | None = None
        self.own_server_answered = time.monotonic()

    def step(self) -> float | None:
        node, view = self.node, self.node.register.read()
        if view.holder != node.name:
            # Patroni is about to end this program. A failure would bar the node from the next election.
            return 0.2
        force = node.data / FORCE
        if self.key_revision != view.key_revision and force.exists():
            force.unlink()
            log.warning("ignoring %s, which is older than this election", FORCE)
        self.key_revision, held_for = view.key_revision, self.key.seconds_at(view.key_revision)

        me = view.member(node.name)
        others = [it for it in view.cluster.members if it.name in view.members and it is not me]
        asked = {it.name: self.pool.submit(self.report, it, me) for it in others}
        # This node goes last, since it may still be receiving. A silent node delays nothing that needs no word of it.
        time.sleep(0.1)
        for patient in (False, True):
            answers = {name: call.result() for name, call in asked.items() if patient or call.done()}
            answers[node.name] = self.report(me, me)
            tally = Tally(view, {name: report for name, report in answers.items() if report})
            if node.name in tally.reports and tally.proves(node.name):
                return self.lead(tally, view.members, "leading")
        self.check_own_server(me)
        heirs = [it for it in others if it.name in tally.reports and not it.nofailover]
        if me.nosync and node.name not in view.known and held_for > BYSTANDER_SECONDS and heirs:
            heir = max(heirs, key=lambda it: tally.position(it.name))
            log.warning("passing the key to %s, whose election needs no word of this node", heir.name)
            node.register.give_key(view, heir)
            return 0
        if node.name not in tally.reports:
            return 0.1
        if force.exists():
            return self.lead(tally, set(tally.reports), "leading without proof, as an operator asked")
        own = tally.reports[node.name]
        for name in filter(tally.proves, tally.reports):
            if not view.member(name).nofailover:
                log.warning("not leading, since %s holds more: %s", name, tally.reports)
                node.register.give_key(view, view.member(name))
                return 0
            if own.is_part_of(tally.reports[name].ends):
                log.warning("fetching WAL from %s, which holds more but may not lead", name)
                wal.fetch(node, view.member(name), tally.reports[name].ends, own.end)
                return 1
        self.complain(tally)
        return 0.1

    def check_own_server(self, me: Any) -> None:
        """Patroni starts no server, and keeps the key, for as long as this program runs."""
        try:
            self.node.ask(me, "SELECT")
            self.own_server_answered = time.monotonic()
        except psycopg.Error as error:
            if time.monotonic() - self.own_server_answered > DOWN_SECONDS:
                sys.exit(f"larkwire-guard: giving up the election, since this node's server does not answer: {error}")

    def report(self, member: Any, candidate: Any) -> Report | None:
        try:
            if member.data.get("role") == "uninitialized" and self.node.status(member)["role"] == "uninitialized":
                return Report({}, trusted=False)
            if standby := wal.of_standby(self.node, member):
                report, sources = standby
                # A deposed primary that still runs could confirm further commits with this standby.
                if member is candidate or all(leads_to(source, candidate) for source in sources):
                    return report
        except (psycopg.Error, HTTPError, OSError, ValueError):
            log.debug("%s gave no report", member.name, exc_info=True)
        return None

    def lead(self, tally: Tally, members: set[str], verdict: str) -> float | None:
        """Has the promotion begin a timeline on trial, with a number that no other node has used."""
        node, view = self.node, tally.view
        folder = node.data / "pg_wal"
        known = [int(path.stem, 16) for path in folder.glob("*.history")]
        timeline = 1 + max(view.record.reserved, *known, *(report.timeline for report in tally.reports.values()))
        with node.session(view.member(node.name)) as run:
            for setting in (READ_ONLY, ON_TRIAL):
                run(f"ALTER SYSTEM SET {setting} = on")
            loaded = run("SELECT pg_conf_load_time(), pg_reload_conf()")[0]
            while run("SELECT pg_conf_load_time()")[0] == loaded:
                time.sleep(0.01)
        record = Record(tally.established, timeline, node.name, view.key_revision, sorted(members))
        if not node.register.write(view, record):
            return 0
        # PostgreSQL takes the first number that has no history file.
        for skipped in range(tally.reports[node.name].timeline + 1, timeline):
            os.close(os.open(folder / f"{skipped:08X}.history", os.O_CREAT, 0o600))
        (node.data / FORCE).unlink(missing_ok=True)
        log.warning("%s: timeline %d follows %s", verdict, timeline, tally.reports)
        return None

    def complain(self, tally: Tally) -> None:
        missing = sorted(tally.view.members - tally.reports.keys()) or "a node with the latest timeline"
        ahead = sorted(name for name in tally.reports if tally.position(name) > tally.position(self.node.name))
        complaint = f"waiting for {missing}; {sorted(tally.reports)} have answered, and {ahead or 'none'} hold more"
        own = tally.reports[self.node.name]
        if twins := sorted(name for name, it in tally.reports.items() if it.contradicts(own, tally.established)):
            complaint += f"; {twins} have another timeline {tally.established} than this node"
        if abandoned := sorted(filter(tally.is_abandoned, tally.reports)):
            complaint += f"; do not force {abandoned}, whose timeline the others went on without"
        if self.complaint != complaint:
            log.warning("no proof yet that no commit is missing: %s", complaint)
        self.complaint = complaint
