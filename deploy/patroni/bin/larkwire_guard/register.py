"""What the guard keeps in etcd, beside Patroni's keys."""

import json
from base64 import b64decode, b64encode
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass
from typing import Any

from .rules import Position, Record, Standing

# Of the record and of the rules that go by it. The guard of 0.3.0 stops at a record that has this field.
FORMAT = 2


class EarlierRelease(Exception):
    def __repr__(self) -> str:
        return "finding that an earlier release runs this shard: upgrade it with 0.5.0, as docs/reference/postgresql.md says"


@dataclass(frozen=True)
class View(Standing):
    """etcd at one moment. `cluster` is Patroni's part, and may be a little older."""

    cluster: Any
    # It is 0 until the shard's first primary has written the record.
    record_revision: int
    # An election was forced, and no primary has told the ledger so yet.
    owes_a_loss: bool

    def member(self, name: str | None) -> Any:
        return self.cluster.get_member(name, False)

    @property
    def members(self) -> set[str]:
        return set(self.record.members)

    @property
    def is_paused(self) -> bool:
        return bool(self.cluster.config and self.cluster.config.data.get("pause"))


@dataclass(frozen=True)
class Entry:
    """One key of etcd's. If it is missing, it has no value and the revision 0."""

    value: str | None
    revision: int


class Register:
    """Patroni has no calls for these, so they go through its etcd client."""

    def __init__(self, dcs: Any, members: tuple[str, ...]) -> None:
        self.dcs = dcs
        self.members = members
        self.last_view: View | None = None
        self.record_key: str = dcs.client_path("larkwire")
        # It is no part of the record, which the guard of 0.4.0 has to read while a shard changes over.
        self.watermark_key: str = dcs.client_path("larkwire-watermark")
        self.loss_key: str = dcs.client_path("larkwire-loss")
        self.leader_key: str = dcs.leader_path

    def read(self) -> View:
        cluster = self.dcs.get_cluster()
        stored, leader, noted, loss = self.get(self.record_key, self.leader_key, self.watermark_key, self.loss_key)
        record = Record(self.members) if stored.value is None else decode(stored.value)
        if not record:
            raise EarlierRelease
        watermark = Position(**json.loads(noted.value)) if noted.value else Position(0, 0)
        view = View(record, leader.value, leader.revision, watermark, cluster, stored.revision, loss.value is not None)
        self.last_view = view
        return view

    @property
    def last_members(self) -> list[Any]:
        return self.last_view.cluster.members if self.last_view else []

    @property
    def last_key_revision(self) -> int:
        return self.last_view.key_revision if self.last_view else 0

    def write(self, view: View, record: Record) -> bool:
        return self.change(self.revisions(view), [put(self.record_key, encode(record))])

    def write_with_loss(self, view: View, record: Record) -> bool:
        return self.change(self.revisions(view), [put(self.record_key, encode(record)), put(self.loss_key, "forced")])

    def end_loss(self, view: View) -> bool:
        return self.change(self.revisions(view), [{"request_delete_range": {"key": to_base64(self.loss_key)}}])

    def note(self, view: View, watermark: Position) -> bool:
        return self.change(self.revisions(view), [put(self.watermark_key, json.dumps(asdict(watermark)))])

    def give_key(self, view: View, member: Any) -> bool:
        """The key is never vacant, so a running primary cannot take it back. Its new holder goes to `pre_promote`."""
        return self.change(self.revisions(view), [put(self.leader_key, member.name, lease=member.session)])

    def revisions(self, view: View) -> dict[str, int]:
        return {self.record_key: view.record_revision, self.leader_key: view.key_revision}

    def get(self, *keys: str) -> list[Entry]:
        answers = self.transact({"success": [{"request_range": {"key": to_base64(key)}} for key in keys]})["responses"]
        found = (answer["response_range"].get("kvs", [{}])[0] for answer in answers)
        return [
            Entry(b64decode(it.get("value", "")).decode(), int(it["mod_revision"])) if it else Entry(None, 0)
            for it in found
        ]

    def change(self, revisions: Mapping[str, int], changes: Sequence[Any]) -> bool:
        """Makes them all at once, if those keys still have those revisions."""
        unchanged = [{"key": to_base64(key), "target": "MOD", "mod_revision": it} for key, it in revisions.items()]
        return bool(self.transact({"compare": unchanged, "success": changes}).get("succeeded"))

    def transact(self, request: dict[str, Any]) -> Any:
        return self.dcs._client.call_rpc("/kv/txn", request)


def put(key: str, value: str, **options: str) -> Any:
    return {"request_put": {"key": to_base64(key), "value": to_base64(value), **options}}


def encode(record: Record) -> str:
    return json.dumps({"format": FORMAT, **asdict(record)})


def decode(text: str) -> Record | None:
    """It is None if another release wrote it."""
    fields = json.loads(text)
    if fields.pop("format", None) != FORMAT:
        return None
    return Record(**{**fields, "members": tuple(fields["members"])})


def to_base64(text: str) -> str:
    return b64encode(text.encode()).decode()
