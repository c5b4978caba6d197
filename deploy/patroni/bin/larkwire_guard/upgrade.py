"""Takes a shard over from an earlier release, so that the two never run side by side.

This command changes nothing that matters but in one transaction in etcd, so it can be cut short and run again. The
members' own guards do the rest: an election among all three, and then a fresh copy on each standby.
"""

import json
import secrets
import sys
import time
from collections.abc import Iterator
from copy import deepcopy
from typing import Any

from patroni import psycopg

from . import shape
from .copies import ROOM_FOR_A_COPY
from .folder import REPLAYED_UPGRADE
from .node import TIMELINE, Node, log
from .register import Entry, decode, delete, encode, put
from .rules import Record
from .trust import IS_TRUSTED

# `larkwire-controldata` adds it to the system's ID. A Patroni exits, and stops its server, if its ID is not that in etcd.
ID_SUFFIX = "0002"
# These follow patroni.yml. Whatever else an operator has set stays.
DYNAMIC_SETTINGS = (
    "synchronous_mode",
    "synchronous_mode_strict",
    "check_timeline",
    "loop_wait",
    "primary_start_timeout",
)
REPLAY_SECONDS = 30


class Refusal(Exception):
    """The shard goes on as it was."""


def upgrade(node: Node) -> None:
    try:
        while not (record := stop_earlier_release(node)):
            log.warning("starting again, since the lead or the settings have changed")
    except (Refusal, psycopg.Error) as error:
        sys.exit(f"larkwire-guard: the shard has not been upgraded: {str(error).strip()}")
    if record.upgrade:
        print(
            f"Start Patroni with the new files on {', '.join(record.members)}, once the old one has exited.", flush=True
        )
    if not node.repeat(Progress(node).step):
        sys.exit("larkwire-guard: the upgrade goes on by itself; run this again to see it end")
    print("The shard is upgraded, and both standbys stream from fresh copies.")


def stop_earlier_release(node: Node) -> Record | None:
    """No other node can be promoted while the key stays as it is, nor afterwards, since its Patroni exits first."""
    register, dcs = node.register, node.register.dcs
    keys = (register.record_key, register.leader_key, dcs.initialize_path, dcs.config_path)
    entries = register.get(*keys)
    stored, leader, system, settings = entries
    if stored.value and (record := decode(stored.value)):
        return record
    if not system.value or not settings.value:
        raise Refusal(
            f"etcd has no shard at {dcs.client_path('')}; check `scope`, and move one on `etcd` to `etcd3` first"
        )
    cluster = dcs.get_cluster()
    if faults := list(faults_of_shard(node, cluster, leader, json.loads(settings.value))):
        raise Refusal("; ".join(faults))
    proof = secrets.token_hex(16)
    primary = cluster.get_member(leader.value, False)
    timeline, system_id = prove(node, primary, [it for it in cluster.members if it is not primary], proof)
    record = Record(node.members, timeline, timeline, upgrade=proof, upgraded_from=primary.name)
    changes = [
        put(register.record_key, encode(record)),
        put(dcs.initialize_path, system_id + ID_SUFFIX),
        put(dcs.config_path, json.dumps(upgraded(json.loads(settings.value), node.config["bootstrap"]["dcs"]))),
        # Patroni would go by them in the election, and they may be wrong.
        *map(delete, (dcs.sync_path, dcs.history_path, dcs.failover_path)),
    ]
    if not register.change({key: entry.revision for key, entry in zip(keys, entries, strict=True)}, changes):
        return None
    log.warning("stopped the earlier release, whose Patronis now exit with `system ID mismatch`")
    return record


def faults_of_shard(node: Node, cluster: Any, leader: Entry, settings: dict[str, Any]) -> Iterator[str]:
    present = {member.name for member in cluster.members}
    for name in sorted(present - set(node.members)):
        yield f"{name} is not in `larkwire.members`, so stop its Patroni for good, or correct that list"
    for name in sorted(set(node.members) - present):
        yield f"{name} is down, so start it on the earlier release"
    if leader.value not in present:
        yield "it has no primary, so wait for one"
    if settings.get("pause"):
        yield "it is paused, so run `patronictl resume`"
    if settings.get("standby_cluster") or any(it.get("type") == "logical" for it in slots(settings)):
        yield "remove `standby_cluster` and logical `slots` with `patronictl edit-config`"
    for member in cluster.members:
        if member.name in node.members:
            yield from shape.faults_of_tags(member.name, member.tags)
            yield from faults_of_server(node, member, is_standby=member.name != leader.value)


def slots(settings: dict[str, Any]) -> list[dict[str, Any]]:
    """Patroni takes one that names a plugin for logical."""
    declared = (settings.get("slots") or {}).values()
    return [{"type": "logical" if "plugin" in it else "physical", **it} for it in declared if it]


def faults_of_server(node: Node, member: Any, is_standby: bool) -> Iterator[str]:
    facts = """
        SELECT current_setting('recovery_min_apply_delay') <> '0', current_setting('restore_command') <> '',
            EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'logical'),
            (SELECT sum(pg_database_size(oid)) FROM pg_database)
    """
    is_delayed, has_archive, has_logical_slot, size = node.ask(member, facts)
    if is_delayed or has_archive:
        yield f"remove `recovery_min_apply_delay` and `restore_command` from {member.name}"
    if has_logical_slot:
        yield f"drop the logical slots on {member.name}, since `wal_level` becomes `replica`"
    if is_standby:
        needed = int(int(size) * ROOM_FOR_A_COPY)
        try:
            node.ask(
                member, f"COPY (SELECT WHERE false) TO PROGRAM 'test $(df -B1 --output=avail . | tail -1) -gt {needed}'"
            )
        except psycopg.Error:
            yield f"free {needed >> 20} MB on the data disk of {member.name}, for a copy beside its data"


def prove(node: Node, primary: Any, standbys: list[Any], proof: str) -> tuple[int, str]:
    """Marks each folder that shows a new commit of the primary's. Returns its timeline and its system's ID."""
    with node.session(primary) as run:
        run(f"ALTER DATABASE template0 SET larkwire.upgrade = '{proof}'")
        timeline, system_id = run(f"SELECT {TIMELINE}, system_identifier FROM pg_control_system()")
    deadline = time.monotonic() + REPLAY_SECONDS
    for member in (primary, *standbys):
        while not node.ask(
            member, f"SELECT true FROM pg_db_role_setting WHERE 'larkwire.upgrade={proof}' = ANY (setconfig)"
        ):
            if time.monotonic() > deadline:
                raise Refusal(
                    f"{member.name} has not replayed a commit of {primary.name} in {REPLAY_SECONDS} s; let it catch up, "
                    "or give it a fresh copy with `patronictl reinit`"
                )
            time.sleep(0.1)
        node.ask(
            member,
            f"COPY (SELECT) TO PROGRAM 'cat >/dev/null; printf {proof} >{REPLAYED_UPGRADE} && sync {REPLAYED_UPGRADE} .'",
        )
    log.warning("proved %s by a commit that both standbys have replayed", primary.name)
    # SQL has no unsigned numbers.
    return timeline, str(system_id % (1 << 64))


def upgraded(settings: dict[str, Any], supplied: dict[str, Any]) -> dict[str, Any]:
    settings = deepcopy(settings) | {name: supplied[name] for name in DYNAMIC_SETTINGS}
    server = settings.setdefault("postgresql", {})
    server |= {"use_slots": True, "use_pg_rewind": True}
    server.setdefault("parameters", {})["wal_level"] = "replica"
    for name in ("remove_data_directory_on_rewind_failure", "remove_data_directory_on_diverged_timelines"):
        server.pop(name, None)
    return settings


class Progress:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.awaited: list[str] = []

    def step(self) -> float | None:
        view = self.node.register.read()
        awaited = [name for name in view.record.members if not self.is_trusted(view.member(name))]
        if not awaited and not view.record.upgrade:
            return None
        if awaited and awaited != self.awaited:
            log.warning("waiting for %s", ", ".join(awaited))
        self.awaited = awaited
        return 0.5

    def is_trusted(self, member: Any) -> bool:
        try:
            return bool(member and self.node.ask(member, f"SELECT {IS_TRUSTED}")[0])
        except psycopg.Error:
            return False
