"""Every decision on which a confirmed commit depends, as a function of what the guard has observed.

Nothing here reads or changes anything. crates/ledger/tests/explorer runs this file through every order of events, and
again with each rule taken out. README.md explains the rules.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from enum import Enum, auto

# A commit is on two members, and any one disk may come back old or empty.
MEMBERS = 3
# Whom a member streams from, as libpq's `target_session_attrs`. A stream writes its first WAL file anew, and a standby's
# data may be foreign, with other WAL under the same timeline's number. Only native data becomes a primary.
SOURCES = "primary"


@dataclass(frozen=True)
class Record:
    """What the guard keeps in etcd. A new shard has these defaults."""

    members: tuple[str, ...]
    # The latest timeline on which commits may have been confirmed.
    established: int = 1
    # The latest that an election has given out, its winner, and the revision of the leader key that it held.
    reserved: int = 1
    winner: str = ""
    winners_key: int = 0
    # During an upgrade: the text of the commit that both standbys replayed, and the primary that made it.
    upgrade: str = ""
    upgraded_from: str = ""

    def establish(self, timeline: int) -> "Record":
        return replace(self, established=timeline, reserved=timeline, upgrade="", upgraded_from="")


class Origin(Enum):
    """Where a data folder comes from."""

    # This guard has watched over it, or over the folder that it was copied from.
    NATIVE = auto()
    # An earlier release has, and it replayed the commit of the upgrade that is under way.
    INHERITED = auto()
    # Any other. Its timelines may have the numbers of the shard's, and other WAL.
    FOREIGN = auto()


class Duty(Enum):
    """What a primary that holds the key has to do."""

    STAND_TRIAL = auto()
    # Its timeline is not on record: etcd has lost that, or the server was promoted by hand.
    AWAIT_BOTH_STANDBYS = auto()
    ESTABLISH = auto()
    SERVE = auto()
    STOP = auto()


class Replacement(Enum):
    """How a node that cannot follow a primary may take that one's data."""

    NOT_YET = auto()
    # It keeps its own data until the copy is whole.
    BESIDE = auto()
    # It rewinds or empties its folder.
    IN_PLACE = auto()


@dataclass(frozen=True)
class Position:
    timeline: int
    lsn: int


@dataclass(frozen=True)
class Report:
    """What a node holds."""

    # Where each timeline in its history ends.
    ends: Mapping[int, int]
    # Whether it is known to have every confirmed commit that it wrote or acknowledged.
    trusted: bool
    origin: Origin = Origin.NATIVE
    is_full: bool = False

    @property
    def timeline(self) -> int:
        return max(self.ends, default=0)

    @property
    def end(self) -> int:
        return self.ends.get(self.timeline, 0)

    def is_part_of(self, ends: Mapping[int, int]) -> bool:
        return not self.ends or self.end <= ends.get(self.timeline, -1)

    def can_be_extended_to(self, other: "Report") -> bool:
        return bool(self.ends) and self.origin != Origin.FOREIGN and self.is_part_of(other.ends)


@dataclass(frozen=True)
class Standing:
    """The record and the leader key at one moment. Each change of either is conditional on both."""

    record: Record
    holder: str | None
    key_revision: int
    # How far a standby was last seen to have replayed the WAL of a primary that served.
    watermark: Position

    def origin(self, has_mark: bool, replayed_upgrade: str | None) -> Origin:
        if has_mark:
            return Origin.NATIVE
        if self.record.upgrade and replayed_upgrade == self.record.upgrade:
            return Origin.INHERITED
        return Origin.FOREIGN

    def is_current(self, timeline: int) -> bool:
        """Whether that timeline may confirm commits, and no election has ended it."""
        record = self.record
        return timeline == record.established == record.reserved and not record.upgrade

    def is_on_trial(self, timeline: int) -> bool:
        """Whether its primary won the latest election, and has held the key ever since, but may not confirm yet."""
        record = self.record
        return record.established < timeline == record.reserved and record.winners_key == self.key_revision

    def is_proved(self, timeline: int) -> bool:
        """Whether the primary of that timeline holds every confirmed commit."""
        return self.is_current(timeline) or self.is_on_trial(timeline)

    def duty(self, timeline: int, followers: int) -> Duty:
        """`followers` are the members that have replayed all of that timeline's past, and a part of it."""
        if self.is_on_trial(timeline):
            return Duty.ESTABLISH if followers >= 1 else Duty.STAND_TRIAL
        if self.is_current(timeline):
            return Duty.SERVE
        if timeline > self.record.reserved:
            return Duty.ESTABLISH if followers == MEMBERS - 1 else Duty.AWAIT_BOTH_STANDBYS
        return Duty.STOP

    def may_stream(self, origin: Origin, timeline: int) -> bool:
        """Whether a server that has just started may acknowledge commits. Its disk may predate an election."""
        return origin == Origin.NATIVE and timeline >= self.record.reserved

    def replacement(self, origin: Origin, own_timeline: int, primarys_timeline: int) -> Replacement:
        """For a node whose data is foreign to the primary's, or has diverged from it."""
        if not self.is_proved(primarys_timeline):
            return Replacement.NOT_YET
        if origin != Origin.NATIVE:
            return Replacement.BESIDE
        if primarys_timeline <= own_timeline:
            return Replacement.NOT_YET
        # Until a follower has established that timeline, this may be one of only two disks that hold a commit.
        return Replacement.IN_PLACE if self.is_current(primarys_timeline) else Replacement.BESIDE

    def replacement_when_behind(self, streaming: Collection[str]) -> Replacement:
        """For a standby whose WAL ends before a proved primary's oldest. A member that streams holds all that it has."""
        return Replacement.IN_PLACE if set(streaming) & set(self.record.members) else Replacement.BESIDE


def has_caught_up(replayed: Position, goal: Position) -> bool:
    """Whether a standby is trusted. `goal` is where a proved primary stood at some time since the standby's start."""
    return replayed.timeline == goal.timeline and replayed.lsn >= goal.lsn


def may_report(name: str, candidate: str, follows_only_the_candidate: bool) -> bool:
    """A deposed primary that still runs could confirm further commits with a standby that follows it."""
    return name == candidate or follows_only_the_candidate


def may_follow(awaits_promotion: bool) -> bool:
    """A winner that followed a later primary before its promotion would begin a timeline that it has not reserved."""
    return not awaits_promotion


@dataclass(frozen=True)
class Tally:
    """The members' reports since the candidate got the key."""

    standing: Standing
    reports: Mapping[str, Report]

    def ends(self, name: str) -> Mapping[int, int]:
        report = self.reports[name]
        return {} if report.origin == Origin.FOREIGN else report.ends

    @property
    def established(self) -> int:
        """If the last winner got as far as having a follower, all that was left was to record that."""
        record = self.standing.record
        for name, report in self.reports.items():
            if name != record.winner and report.trusted and record.reserved in report.ends:
                return record.reserved
        return record.established

    @property
    def unrecorded(self) -> list[str]:
        """Those on a timeline that no election on record began. Nothing then says which timeline counts."""
        return [name for name in self.reports if max(self.ends(name), default=0) > self.standing.record.reserved]

    def position(self, name: str) -> int:
        """How much it has of the established timeline. No later one has confirmed anything."""
        return self.ends(name).get(self.established, 0)

    def covers(self, name: str, other: str) -> bool:
        if self.unrecorded:
            return Report(self.ends(other), trusted=False).is_part_of(self.ends(name))
        return self.position(other) <= self.position(name)

    def is_behind(self, name: str) -> bool:
        """The watermark is late, so it can only refute. One from before the established timeline has done its job."""
        mark = self.standing.watermark
        return mark.timeline >= self.established and self.ends(name).get(mark.timeline, 0) < mark.lsn

    def proves(self, name: str) -> bool:
        """Whether that node holds every confirmed commit."""
        covered = [report for other, report in self.reports.items() if self.covers(name, other)]
        trusted = [report for report in covered if report.trusted]
        is_enough = len(covered) == MEMBERS or len(trusted) >= MEMBERS - 1
        return is_enough and self.position(name) > 0 and not self.is_behind(name)

    def reservation(self, name: str, timelines_on_disk: Collection[int]) -> Record:
        """The record with which that node's promotion begins a timeline that no other node has used."""
        record = self.standing.record
        own = self.reports[name].timeline
        used = [record.reserved, *timelines_on_disk, *(report.timeline for report in self.reports.values())]
        return replace(
            record,
            established=own if own > record.reserved else self.established,
            reserved=max(used) + 1,
            winner=name,
            winners_key=self.standing.key_revision,
        )
