"""Upgrades a shard as the manual has an operator do it."""

import os
import subprocess
from contextlib import suppress
from functools import partial

from nodes import USER, ClusterError, Member, Shard, remove, retry

# A Patroni with no data has no ID to compare, and has to be stopped.
EXIT_SECONDS = 15


def run(member: Member) -> None:
    """The command runs on that member's node."""
    cluster = member.node.cluster
    local = [it for it in Shard(cluster, member.shard).members() if it.node.index in cluster.settings.local]
    log = member.node.folder / f"{member.own('upgrade')}.log"
    with log.open("a") as errors:
        start = errors.tell()
        command = subprocess.Popen(
            [member.node.folder / "bin/larkwire-guard", "upgrade", member.conf],
            env={**os.environ, **member.environment()},
            user=USER,
            cwd="/",
            stdout=subprocess.PIPE,
            stderr=errors,
            text=True,
        )
    try:
        for line in command.stdout or ():
            print(line, end="", flush=True)
            if line.startswith("Start Patroni"):
                switch([it for it in local if it.earlier_conf.exists()])
        if command.wait() != 0:
            raise ClusterError(log.read_bytes()[start:].decode().strip() or "the upgrade was cut short")
    finally:
        command.kill()


def switch(earlier: list[Member]) -> None:
    for member in earlier:
        with suppress(ClusterError):
            retry(partial(check_has_exited, member), EXIT_SECONDS)
        # As a service manager would, with whatever it has left behind.
        member.patroni.kill()
        remove(member.earlier_conf)
        member.start()


def check_has_exited(member: Member) -> None:
    if member.patroni.processes():
        raise ClusterError(f"the Patroni of {member.node.name} is still running")
