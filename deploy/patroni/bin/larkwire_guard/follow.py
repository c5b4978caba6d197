"""Keeps one guard running beside every server. Patroni starts a callback only once, so the nodes watch each other's."""

import os
import signal
import time
from contextlib import suppress
from threading import Thread
from typing import Any

import psutil
from patroni import psycopg
from urllib3.exceptions import HTTPError

from .compaction import Compaction
from .node import STARTED_BY_GUARD, Node, Settings, log, refuse
from .primary import Primary
from .room import Room
from .sentry import Sentry
from .shape import REFUSED_SETTINGS, faults_of_settings
from .standby import Standby, Stopwatch
from .trust import identity

# It is in the data folder, and names the running guard, which keeps touching it. `larkwire-postgres` creates it.
PULSE = ".larkwire-pulse"
BEAT_SECONDS = 2
SILENT_SECONDS = 7


def follow(event: str) -> None:
    """A reload starts a guard only where there is none. Any other event replaces it."""
    settings = Settings()
    # A guard that is at work has the old settings, and nothing else would object before the next failover.
    refuse(faults_of_settings(settings.config))
    if event == "on_reload" and (has_rival(settings) or follows_a_start()):
        return
    # A full disk must not stop the guard.
    with suppress(OSError):
        (settings.data / PULSE).write_text(identity(os.getpid()))
    Thread(target=beat, args=[settings], daemon=True).start()
    node = Node()
    if not node.config["postgresql"].get("pgpass"):
        log.warning("give each shard a `postgresql.pgpass` of its own, or a machine's Patronis keep rewriting one file")
    sentry = Sentry(node)
    for chore in (Watch(node).step, Room(node).step, Compaction(node).step, sentry.listen, sentry.judge):
        Thread(target=node.repeat, args=[chore], daemon=True).start()
    node.repeat(Follower(node, sentry).step)


class Follower:
    """Goes by the server's role, since a guard that a reload has started can outlast a change of it."""

    def __init__(self, node: Node, sentry: Sentry) -> None:
        self.node = node
        self.sentry = sentry
        self.server: tuple[int, bool] | None = None
        self.role: Primary | Standby | None = None

    def step(self) -> float:
        try:
            server = (self.node.postmaster(), (self.node.data / "standby.signal").exists())
        except FileNotFoundError:
            return 0.3
        if not self.role or server != self.server:
            if not was_started_by_guard(server[0], self.node):
                log.warning("stopping a server that was started without this guard")
                os.kill(server[0], signal.SIGQUIT)
                return 1
            self.server, self.role = server, Standby(self.node, self.sentry) if server[1] else Primary(self.node)
        return self.role.step()


def was_started_by_guard(postmaster: int, settings: Settings) -> bool:
    """Any other has no gate. It raises if the server has gone, even if another process has its ID by now."""
    process = psutil.Process(postmaster)
    if not settings.data.samefile(process.cwd()):
        raise psutil.NoSuchProcess(postmaster)
    return STARTED_BY_GUARD in process.cmdline()


def has_rival(settings: Settings) -> bool:
    """Whether another guard is at work here."""
    pulse = settings.data / PULSE
    try:
        name = pulse.read_text()
        pid = int(name.split("/")[1])
        return pid != os.getpid() and name == identity(pid) and time.time() - pulse.stat().st_mtime < SILENT_SECONDS
    except (OSError, IndexError, ValueError):
        return False


def follows_a_start() -> bool:
    """Whether Patroni has just started a guard for another event, which may have no pulse yet. Two would hold two trials."""
    me = psutil.Process()
    for sibling in psutil.Process(me.ppid()).children():
        with suppress(psutil.Error):
            words = sibling.cmdline()
            if "follow" in words and "on_reload" not in words:
                return bool(sibling.create_time() > me.create_time() - SILENT_SECONDS)
    return False


def beat(settings: Settings) -> None:
    while not has_rival(settings):
        with suppress(OSError):
            os.utime(settings.data / PULSE)
        time.sleep(BEAT_SECONDS)
    os._exit(0)


class Watch:
    """Over the other members' guards, and over this server's settings."""

    def __init__(self, node: Node) -> None:
        self.node = node
        self.pulses: dict[str, Stopwatch] = {}
        self.refused: list[str] = []

    def step(self) -> float:
        for member in self.node.register.last_members:
            try:
                if member.name == self.node.name:
                    self.check_settings(member)
                elif member.name in self.node.members and member.conn_url:
                    self.revive_if_silent(member)
            except (psycopg.Error, HTTPError, OSError):
                self.pulses.pop(member.name, None)
        return BEAT_SECONDS

    def check_settings(self, me: Any) -> None:
        refused = self.node.ask(me, REFUSED_SETTINGS)[0]
        for reason in refused:
            if reason not in self.refused:
                log.warning("refusing a setting: %s", reason)
        self.refused = refused

    def revive_if_silent(self, member: Any) -> None:
        pulse = self.node.ask(member, f"SELECT (pg_stat_file('{PULSE}', true)).modification")[0]
        if pulse and self.pulses.setdefault(member.name, Stopwatch()).seconds_at(pulse) > SILENT_SECONDS:
            log.warning("asking %s to reload, since its guard has stopped", member.name)
            del self.pulses[member.name]
            self.node.rest(member, "POST", "reload", timeout=1, retries=0)
