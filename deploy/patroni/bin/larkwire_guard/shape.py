"""The one shape of a shard: three named members, which stream straight from the primary and replay at once."""

from collections.abc import Iterator, Mapping
from typing import Any

from patroni.dcs import Member

from .rules import MEMBERS

HOOKS = {
    "pre_promote": "larkwire-guard promote",
    "before_stop": "larkwire-guard stop",
    "callbacks": dict.fromkeys(("on_start", "on_restart", "on_reload", "on_role_change"), "larkwire-guard follow"),
}
# `larkwire-postgres` overrides the first two, wherever they are set. Edges take no payments under the third.
REFUSED_SETTINGS = """
    SELECT ARRAY(
        SELECT format('`%s` is ignored, since a member replays at once and only from the primary; remove it', name)
        FROM pg_file_settings WHERE name IN ('recovery_min_apply_delay', 'restore_command') AND setting !~ '^(0 *[a-z]*)?$'
        UNION SELECT 'edges take no payments with `wal_level: logical`; set it to `replica` with `patronictl edit-config`'
        WHERE current_setting('wal_level') = 'logical'
    )
"""


def members_of(config: Mapping[str, Any]) -> tuple[str, ...]:
    listed = config["postgresql"]["parameters"].get("larkwire.members")
    return tuple(sorted({name.strip() for name in listed.split(",")} - {""})) if isinstance(listed, str) else ()


def faults_of_settings(config: Mapping[str, Any]) -> Iterator[str]:
    """With any of these, the guard does nothing on that node, so it neither streams nor leads."""
    server = config["postgresql"]
    members = members_of(config)
    if "etcd3" not in config:
        yield "Patroni has to keep its state in `etcd3`"
    if not server["parameters"].get("larkwire.guarded") or any(server.get(it) != HOOKS[it] for it in HOOKS):
        yield "Patroni's folder has to hold the patroni.yml of the guard's own release, with its hooks unchanged"
    if server.get("bin_dir"):
        yield "remove `bin_dir`, and put PostgreSQL's programs on the PATH"
    if len(members) != MEMBERS:
        yield "name exactly three members under `postgresql.parameters`, as in `larkwire.members: db1,db2,db3`"
    elif config["name"] not in members:
        yield (
            f"{config['name']} is not in `larkwire.members` ({','.join(members)}); stop it, or give it the name of "
            "the member that it replaces"
        )
    if server.get("create_replica_methods", ["basebackup"]) != ["basebackup"]:
        yield "remove `create_replica_methods`, since a member takes its copy from the primary"


def faults_of_tags(name: str, tags: Mapping[str, Any]) -> Iterator[str]:
    member = Member(0, name, None, {"tags": tags})
    found = {"replicatefrom": member.replicatefrom, "nostream": member.nostream, "nosync": member.nosync}
    for tag in filter(found.get, found):
        yield f"remove the tag `{tag}` from {name}, since commits have to be able to wait for each member"


def faults_of_members(own: tuple[str, ...], recorded: tuple[str, ...]) -> Iterator[str]:
    if own != recorded:
        yield (
            f"this shard's members are {','.join(recorded)} for good; set `larkwire.members` to that, and give a new "
            "machine the name of the member that it replaces"
        )
