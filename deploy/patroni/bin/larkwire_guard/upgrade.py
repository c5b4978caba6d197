"""Looks after nodes of release 0.2.0 during a rolling upgrade. They know nothing of the record, or of trials."""

from dataclasses import replace
from typing import Any

from .node import HAS_A_TRIAL, IS_GUARDED, TIMELINE, Node, end_read_only, log

STATE = f"""
    SELECT CASE WHEN NOT pg_is_in_recovery() THEN {TIMELINE} END, {HAS_A_TRIAL}
    WHERE NOT ({IS_GUARDED})
"""


def look_after(node: Node, member: Any) -> None:
    if not (state := node.ask(member, STATE)):
        return
    timeline, has_inherited_a_trial = state
    if has_inherited_a_trial:
        log.warning("clearing the read-only setting that %s got with its data", member.name)
        with node.session(member) as run:
            end_read_only(run)
    view = node.register.read()
    if timeline and member.name == view.holder and view.record.established < timeline <= view.record.reserved:
        log.warning("giving up the reservation of timeline %d, on which %s leads", timeline, member.name)
        node.register.write(view, replace(view.record, reserved=timeline - 1, winner="", winners_key=0))
