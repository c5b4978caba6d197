"""The proof that the holder of the leader key has every confirmed commit."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from patroni import psycopg
from urllib3.exceptions import HTTPError

from . import shape, wal
from .folder import mark_as_native, reprieve
from .node import ON_TRIAL, READ_ONLY, Node, leads_to, log, refuse
from .register import View
from .room import spend_reserve
from .rules import Origin, Report, Tally, may_report
from .trust import Trust, end_stream

# An operator creates it in the data folder to let the node lead without proof.
FORCE = "larkwire.force"
# How long the candidate's own server may refuse to answer before the election is given up.
DOWN_SECONDS = 3
# How long a proved candidate whose disk is full waits for the word of a node with room.
FULL_SECONDS = 5
# The pause between two looks at the members' reports. An election that has lasted for a while looks a tenth as often.
ASK_SECONDS = 0.02
HASTE_SECONDS = 2


def win(node: Node) -> bool:
    """Patroni keeps the leader key while this waits, so the other nodes leave the former primary for this one."""
    return node.repeat(Election(node).step)


def winners(view: View, tally: Tally) -> list[str]:
    """Those that are proved, the best first. In an upgrade that is the primary whose commit the others replayed."""
    former = view.record.upgraded_from

    def drawbacks(name: str) -> tuple[bool, ...]:
        is_barred = view.member(name).nofailover
        is_unfit = tally.reports[name].is_full or (is_barred and name != view.holder)
        return is_unfit, name != former or is_barred, name != view.holder

    return sorted(filter(tally.proves, tally.reports), key=drawbacks)


class Election:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.pool = ThreadPoolExecutor(32)
        self.key_revision: int | None = None
        self.complaint: str | None = None
        self.began = self.own_server_answered = time.monotonic()
        self.first_proved: float | None = None

    def step(self) -> float | None:
        node, view = self.node, self.node.register.read()
        if view.holder != node.name:
            # Patroni is about to end this program. A failure would bar the node from the next election.
            return 0.2
        refuse(shape.faults_of_members(node.members, view.record.members))
        force = node.data / FORCE
        if self.key_revision != view.key_revision and force.exists():
            force.unlink()
            log.warning("ignoring %s, which is older than this election", FORCE)
        self.key_revision = view.key_revision

        me = view.member(node.name)
        others = [it for it in view.cluster.members if it.name in view.members and it is not me]
        tally = self.collect(view, me, others)
        is_best = winners(view, tally)[:1] == [node.name]
        if is_best and not tally.reports[node.name].is_full:
            return self.lead(view, tally, "leading")
        self.check_own_server(me)
        if is_best:
            return self.give_way_or_lead(view, tally)
        if node.name not in tally.reports:
            return 0
        if force.exists():
            return self.lead(view, tally, "leading without proof, as an operator asked")
        own = tally.reports[node.name]
        for name in winners(view, tally):
            winner, report = view.member(name), tally.reports[name]
            is_unfit = winner.nofailover or (report.is_full and not own.is_full and not me.nofailover)
            if is_unfit and self.can_fetch(own, winner, report):
                log.warning("fetching WAL from %s, which holds more but is full or may not lead", name)
                wal.fetch(node, winner, report.ends, own.end)
                return 1
            if not winner.nofailover:
                log.warning("not leading, since %s holds more, has room or was upgraded from: %s", name, tally.reports)
                spend_reserve(node.data)
                node.register.give_key(view, winner)
                return 0
        self.complain(view, tally)
        return 0

    def collect(self, view: View, me: Any, others: list[Any]) -> Tally:
        """Asks until this node can lead, or each other has answered or failed once.

        So a silent node delays nothing that needs no word of it, even if another has yet to be ready at first.
        """
        first = {it.name: self.pool.submit(self.report, view, it, me) for it in others}
        calls = dict(first)
        while True:
            time.sleep(ASK_SECONDS if time.monotonic() - self.began < HASTE_SECONDS else 10 * ASK_SECONDS)
            is_last = all(call.done() for call in first.values())
            answers = {name: call.result() for name, call in calls.items() if call.done()}
            # This node goes last, since it may still be receiving.
            if is_last or any(answers.values()):
                reports = {**answers, me.name: self.report(view, me, me)}
                tally = Tally(view, {name: report for name, report in reports.items() if report})
                if is_last or winners(view, tally)[:1] == [me.name] and not tally.reports[me.name].is_full:
                    return tally
            for name in (name for name, report in answers.items() if not report):
                calls[name] = self.pool.submit(self.report, view, view.member(name), me)

    def give_way_or_lead(self, view: View, tally: Tally) -> float | None:
        """This node is proved and full. One with room is proved too, once it has fetched the rest of this one's WAL."""
        me, own = view.member(self.node.name), tally.reports[self.node.name]
        for name in sorted(tally.reports, key=tally.position, reverse=True):
            heir, report = view.member(name), tally.reports[name]
            if not report.is_full and not heir.nofailover and self.can_fetch(report, me, own):
                log.warning("not leading, since %s has room and can fetch what it lacks: %s", name, tally.reports)
                spend_reserve(self.node.data)
                self.node.register.give_key(view, heir)
                return 0
        self.first_proved = self.first_proved or time.monotonic()
        return self.lead(view, tally, "leading") if time.monotonic() - self.first_proved > FULL_SECONDS else 0.1

    def can_fetch(self, taker: Report, giver: Any, givers: Report) -> bool:
        return taker.can_be_extended_to(givers) and self.node.ask(giver, wal.OLDEST)[0] <= taker.end

    def check_own_server(self, me: Any) -> None:
        """Patroni starts no server, and keeps the key, for as long as this program runs."""
        try:
            self.node.ask(me, "SELECT")
            self.own_server_answered = time.monotonic()
        except psycopg.Error as error:
            if time.monotonic() - self.own_server_answered > DOWN_SECONDS:
                sys.exit(f"larkwire-guard: giving up the election, since this node's server does not answer: {error}")

    def report(self, view: View, member: Any, candidate: Any) -> Report | None:
        try:
            if member.data.get("role") == "uninitialized" and self.node.status(member)["role"] == "uninitialized":
                return Report({}, trusted=False)
            if standby := wal.of_standby(self.node, view, member):
                report, sources = standby
                if may_report(member.name, candidate.name, all(leads_to(it, candidate) for it in sources)):
                    return report
        except (psycopg.Error, HTTPError, OSError, ValueError):
            log.debug("%s gave no report", member.name, exc_info=True)
        return None

    def lead(self, view: View, tally: Tally, verdict: str) -> float | None:
        """Has the promotion begin a timeline on trial, with a number that no other node has used."""
        node, folder = self.node, self.node.data / "pg_wal"
        record = tally.reservation(node.name, [int(path.stem, 16) for path in folder.glob("*.history")])
        with node.session(view.member(node.name)) as run:
            for setting in (READ_ONLY, ON_TRIAL):
                run(f"ALTER SYSTEM SET {setting} = on")
            loaded = run("SELECT pg_conf_load_time(), pg_reload_conf()")[0]
            while run("SELECT pg_conf_load_time()")[0] == loaded:
                time.sleep(0.01)
        write = node.register.write if tally.proves(node.name) else node.register.write_with_loss
        if not write(view, record):
            return 0
        Trust(node).await_promotion()
        end_stream(node, view.member(node.name))
        reprieve(node.data)
        mark_as_native(node.data)
        # PostgreSQL takes the first number that has no history file.
        for skipped in range(tally.reports[node.name].timeline + 1, record.reserved):
            os.close(os.open(folder / f"{skipped:08X}.history", os.O_CREAT, 0o600))
        (node.data / FORCE).unlink(missing_ok=True)
        log.warning("%s: timeline %d follows %s", verdict, record.reserved, tally.reports)
        return None

    def complain(self, view: View, tally: Tally) -> None:
        missing = sorted(view.members - tally.reports.keys()) or "a node with the latest WAL"
        ahead = sorted(name for name in tally.reports if tally.position(name) > tally.position(self.node.name))
        complaint = f"waiting for {missing}; {sorted(tally.reports)} have answered, and {ahead or 'none'} hold more"
        if behind := sorted(filter(tally.is_behind, tally.reports)):
            complaint += f"; {behind} lack WAL that a standby had replayed, up to {view.watermark}"
        if unrecorded := sorted(tally.unrecorded):
            complaint += f"; etcd has no record of the timelines of {unrecorded}"
        if foreign := sorted(name for name, report in tally.reports.items() if report.origin == Origin.FOREIGN):
            complaint += f"; the data of {foreign} is from before `larkwire-guard upgrade`, and counts as none"
        if self.complaint != complaint:
            log.warning("no proof yet that no commit is missing: %s", complaint)
        self.complaint = complaint
