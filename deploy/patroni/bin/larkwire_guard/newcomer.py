"""Keeps a node out that would count in elections, and could not take part in them."""

from patroni.dcs import Member
from patroni.utils import parse_int

from .node import Node, Settings
from .register import FEWEST_NODES

DELAY = "recovery_min_apply_delay"


def objection(settings: Settings) -> str | None:
    """A node that is a member already gets its copy, since elections wait for it in any case."""
    tags, server = (
        Member(0, settings.name, None, {"tags": settings.config.get("tags", {})}),
        settings.config["postgresql"],
    )
    delay = {**server.get("recovery_conf", {}), **server["parameters"]}.get(DELAY)
    obstacles = {DELAY: parse_int(delay, "ms"), "replicatefrom": tags.replicatefrom, "nostream": tags.nostream}
    if tags.nosync or not (obstacle := next(filter(obstacles.get, obstacles), None)):
        return None
    members = Node().register.read().record.members
    if settings.name in members or len(members) < FEWEST_NODES:
        return None
    return f"larkwire-guard: a further member with `{obstacle}` would hold up failovers; tag it `nosync`"
