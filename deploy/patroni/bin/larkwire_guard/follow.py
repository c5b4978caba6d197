"""Keeps one guard running beside every server. Patroni starts a callback only once, so the nodes watch each other's."""

import os
import time
from contextlib import suppress
from functools import partial
from threading import Thread
from typing import Any

from patroni import psycopg
from urllib3.exceptions import HTTPError

from .node import Node, Settings, log
from .primary import Primary
from .standby import Standby, Stopwatch
from .trust import identity
from .upgrade import look_after

# It is in the data folder, and names the running guard, which keeps touching it. `larkwire-postgres` creates it.
PULSE = ".larkwire-pulse"
BEAT_SECONDS = 2
SILENT_SECONDS = 7


def follow(event: str) -> None:
    """A reload starts a guard only where there is none. Any other event replaces it."""
    settings = Settings()
    if event == "on_reload" and has_rival(settings):
        return
    # A full disk must not stop the guard.
    with suppress(OSError):
        (settings.data / PULSE).write_text(identity(os.getpid()))
    Thread(target=beat, args=[settings], daemon=True).start()
    node = Node()
    Thread(target=node.repeat, args=[partial(watch, node, {})], daemon=True).start()
    node.repeat(Follower(node).step)


class Follower:
    """Goes by the server's role, since a guard that a reload has started can outlast a change of it."""

    def __init__(self, node: Node) -> None:
        self.node = node
        self.server: tuple[int, bool] | None = None
        self.role: Primary | Standby | None = None

    def step(self) -> float:
        try:
            server = (self.node.postmaster(), (self.node.data / "standby.signal").exists())
        except FileNotFoundError:
            return 0.3
        if not self.role or server != self.server:
            self.server, self.role = server, Standby(self.node) if server[1] else Primary(self.node)
        return self.role.step()


def has_rival(settings: Settings) -> bool:
    """Whether another guard is at work here."""
    pulse = settings.data / PULSE
    try:
        name = pulse.read_text()
        pid = int(name.split("/")[1])
        return pid != os.getpid() and name == identity(pid) and time.time() - pulse.stat().st_mtime < SILENT_SECONDS
    except (OSError, IndexError, ValueError):
        return False


def beat(settings: Settings) -> None:
    while not has_rival(settings):
        with suppress(OSError):
            os.utime(settings.data / PULSE)
        time.sleep(BEAT_SECONDS)
    os._exit(0)


def watch(node: Node, pulses: dict[str, Stopwatch]) -> float:
    for member in node.register.last_members:
        if member.name != node.name and member.conn_url:
            try:
                revive_if_silent(node, member, pulses)
                look_after(node, member)
            except (psycopg.Error, HTTPError, OSError):
                pulses.pop(member.name, None)
    return BEAT_SECONDS


def revive_if_silent(node: Node, member: Any, pulses: dict[str, Stopwatch]) -> None:
    """An earlier release has no pulse."""
    pulse = node.ask(member, f"SELECT (pg_stat_file('{PULSE}', true)).modification")[0]
    if pulse and pulses.setdefault(member.name, Stopwatch()).seconds_at(pulse) > SILENT_SECONDS:
        log.warning("asking %s to reload, since its guard has stopped", member.name)
        del pulses[member.name]
        node.rest(member, "POST", "reload", timeout=1, retries=0)
