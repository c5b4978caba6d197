"""What the guard keeps in etcd, beside Patroni's keys."""

import json
from base64 import b64decode, b64encode
from dataclasses import asdict, dataclass, field
from typing import Any

# A commit is on two nodes, so a proof takes three.
FEWEST_NODES = 3


@dataclass(frozen=True)
class Record:
    # The latest timeline on which commits may have been confirmed.
    established: int = 0
    # The latest that an election has given out, its winner, and the revision of the leader key that it held.
    reserved: int = 0
    winner: str = ""
    winners_key: int = 0
    # Every node that may hold a commit. Patroni forgets one that is down.
    members: list[str] = field(default_factory=list)

    def may_have_confirmed(self, timeline: int) -> bool:
        """One that no election here gave out is a new shard's, or was begun by an earlier release or by hand."""
        return timeline == self.established or timeline > self.reserved


@dataclass(frozen=True)
class View:
    """etcd at one moment. `cluster` is Patroni's part, and may be a little older."""

    cluster: Any
    record: Record
    record_revision: int
    holder: str | None
    key_revision: int

    def member(self, name: str | None) -> Any:
        return self.cluster.get_member(name, False)

    @property
    def present(self) -> set[str]:
        return {member.name for member in self.cluster.members}

    @property
    def known(self) -> set[str]:
        """Those that commits may have waited for. Until a shard has three on record, any node may be among them."""
        founders = self.present if len(self.record.members) < FEWEST_NODES else ()
        return {*self.record.members, *founders, *self.cluster.sync.members}

    @property
    def members(self) -> set[str]:
        """A newcomer that is still taking its copy, or replaying it, holds no commit that counts."""
        running = {it.name for it in self.cluster.members if it.is_running} - self.bystanders
        return self.known | running | {name for name in self.present if name == self.holder}

    @property
    def bystanders(self) -> set[str]:
        """Patroni has no commit wait for these by name, and edges accept no other."""
        return {it.name for it in self.cluster.members if it.nosync and it.name != self.holder}

    def needs_no_entry(self, name: str) -> bool:
        return name in self.known or name in self.bystanders

    @property
    def size(self) -> int:
        return max(len(self.members), FEWEST_NODES)

    @property
    def is_paused(self) -> bool:
        return bool(self.cluster.config and self.cluster.config.data.get("pause"))

    def oldest_to_follow(self, name: str) -> int:
        """The established timeline, or one that may yet be, since that node is taken to have left the other."""
        record = self.record
        return record.reserved if name == record.winner or self.is_on_trial(record.reserved) else record.established

    def is_current(self, timeline: int) -> bool:
        """Whether that timeline may confirm commits, and no election has ended it."""
        return timeline >= self.record.reserved and self.record.may_have_confirmed(timeline)

    def is_on_trial(self, timeline: int) -> bool:
        """Whether its primary won the latest election, and has held the key ever since, but may not confirm yet."""
        record = self.record
        return record.established < timeline == record.reserved and record.winners_key == self.key_revision

    def is_proved(self, timeline: int) -> bool:
        """Whether the primary of that timeline holds every confirmed commit."""
        return self.is_current(timeline) or self.is_on_trial(timeline)


class Register:
    """Patroni has no calls for these, so they go through its etcd client."""

    def __init__(self, dcs: Any) -> None:
        self.dcs = dcs
        self.last_members: list[Any] = []
        self.record_key = encode(dcs.client_path("larkwire"))
        self.leader_key = encode(dcs.leader_path)

    def read(self) -> View:
        cluster = self.dcs.get_cluster()
        self.last_members = cluster.members
        reads = [{"request_range": {"key": key}} for key in (self.record_key, self.leader_key)]
        answers = self.transact({"success": reads})["responses"]
        record, leader = (answer["response_range"].get("kvs", [{}])[0] for answer in answers)
        return View(
            cluster,
            Record(**json.loads(b64decode(record["value"]))) if record else Record(),
            int(record.get("mod_revision", 0)),
            b64decode(leader["value"]).decode() if leader else None,
            int(leader.get("mod_revision", 0)),
        )

    def write(self, view: View, record: Record) -> bool:
        return self.put_if_unchanged(view, {"key": self.record_key, "value": encode(json.dumps(asdict(record)))})

    def give_key(self, view: View, member: Any) -> bool:
        """The key is never vacant, so a running primary cannot take it back. Its new holder goes to `pre_promote`."""
        put = {"key": self.leader_key, "value": encode(member.name), "lease": member.session}
        return self.put_if_unchanged(view, put)

    def put_if_unchanged(self, view: View, put: dict[str, str]) -> bool:
        revisions = {self.record_key: view.record_revision, self.leader_key: view.key_revision}
        unchanged = [{"key": key, "target": "MOD", "mod_revision": revision} for key, revision in revisions.items()]
        return bool(self.transact({"compare": unchanged, "success": [{"request_put": put}]}).get("succeeded"))

    def transact(self, request: dict[str, Any]) -> Any:
        return self.dcs._client.call_rpc("/kv/txn", request)


def encode(text: str) -> str:
    return b64encode(text.encode()).decode()
