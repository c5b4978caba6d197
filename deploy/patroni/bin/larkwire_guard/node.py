"""This node, and its ways to the others."""

import json
import logging
import os
import socket
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from threading import Timer
from typing import Any

import psutil
from patroni import psycopg
from patroni.config import Config
from patroni.dcs import get_dcs
from patroni.request import PatroniRequest
from urllib3.exceptions import HTTPError

from . import shape
from .etcd_client import OwnEtcd, own_first, own_url, send_at_once
from .register import Register

# Patroni's client shares it out among etcd's hosts, and gives each at least a second.
DCS_TIMEOUT_SECONDS = 3
SESSION_SECONDS = 3
# Both are on while a primary is on trial. Edges heed the second, in case their login is exempt from the first.
READ_ONLY = "default_transaction_read_only"
ON_TRIAL = "larkwire.on_trial"
# `larkwire-postgres` starts every server with it.
STARTED_BY_GUARD = "--larkwire.guard=2"
IS_STARTED_BY_GUARD = "current_setting('larkwire.guard', true) IS NOT DISTINCT FROM '2'"
SESSION_OPTIONS = f"-c statement_timeout=2000 -c synchronous_commit=off -c {READ_ONLY}=off -c {ON_TRIAL}=off"

# Of a primary.
TIMELINE = "('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int"
WRITE_WAL = "pg_logical_emit_message(true, 'larkwire', '') - '0/0'"

log = logging.getLogger("larkwire-guard")


class Settings:
    """Those of the Patroni that started this program, unless another process or a folder is given."""

    def __init__(self, patroni: int | None = None, folder: str | None = None) -> None:
        self.patroni = psutil.Process(patroni or os.getppid())
        self.config = Config(folder or self.patroni.cmdline()[-1])
        self.name: str = self.config["name"]
        self.data = Path(self.config["postgresql"]["data_dir"])

    def with_password(self, *logins: str) -> dict[str, str]:
        """The environment for the first of those that is set up. Another shard may have rewritten Patroni's file."""
        known = self.config["postgresql"]["authentication"]
        password = next(known[it] for it in logins if known.get(it)).get("password")
        return {**os.environ, "PGPASSWORD": str(password)} if password else dict(os.environ)

    def postmaster(self) -> int:
        return int((self.data / "postmaster.pid").read_text().split()[0])


class Node(Settings):
    def __init__(self, patroni: int | None = None, folder: str | None = None) -> None:
        super().__init__(patroni, folder)
        refuse(shape.faults_of_settings(self.config))
        self.members = shape.members_of(self.config)
        send_at_once()
        self.own_etcd = OwnEtcd(own_url(self.config["etcd3"]))
        self.register = Register(self.connect_to_dcs(), self.members)
        self.rest = PatroniRequest(self.config)

    def connect_to_dcs(self) -> Any:
        """One of etcd's machines is often lost with the primary, and a hook that fails forfeits the election."""
        # As for patronictl, it has no name and no lease.
        settings = {**self.config.copy(), "name": "", "patronictl": True, "retry_timeout": DCS_TIMEOUT_SECONDS}
        settings["etcd3"] = own_first(settings["etcd3"])
        while self.patroni.is_running():
            try:
                return get_dcs(settings)
            except HTTPError as error:
                # With `use_proxies`, Patroni's client starts only if the first of its hosts answers.
                log.warning("cannot reach etcd: %s", error)
                if isinstance(hosts := settings["etcd3"].get("hosts"), str):
                    hosts = hosts.split(",")
                if hosts:
                    settings["etcd3"]["hosts"] = hosts[1:] + hosts[:1]
                time.sleep(0.5)
        sys.exit(1)

    def repeat(self, step: Callable[[], float | None]) -> bool:
        """Each step returns the seconds until the next, or None to end. This is false if Patroni ends first."""
        failure = None
        while self.patroni.is_running():
            try:
                if (pause := step()) is None:
                    return True
                failure = None
            except Exception as error:  # noqa: BLE001 - nothing would start a hook again
                if failure != (failure := repr(error)):
                    log.warning("trying again after %s", failure)
                pause = 0.3
            time.sleep(pause)
        return False

    @contextmanager
    def session(self, member: Any, **extra: str) -> Iterator[Callable[[str], Any]]:
        """Gives a function that runs a statement there as the superuser, and returns its first row."""
        login = member.conn_kwargs(self.config["postgresql"]["authentication"]["superuser"])
        login = {"dbname": "postgres", **login, "connect_timeout": 2, "options": SESSION_OPTIONS, **extra}
        with closing(psycopg.connect(**login)) as server, socket.socket(fileno=os.dup(server.fileno())) as line:

            def run(statement: str) -> Any:
                with server.cursor() as cursor:
                    cursor.execute(statement)
                    return cursor.fetchone() if cursor.description else None

            # A server that is paused, or waits for its disk, keeps no time limit of its own.
            limit = Timer(SESSION_SECONDS, line.shutdown, [socket.SHUT_RDWR])
            limit.start()
            try:
                yield run
            finally:
                limit.cancel()

    def ask(self, member: Any, statement: str) -> Any:
        with self.session(member) as run:
            return run(statement)

    def status(self, member: Any) -> Any:
        return json.loads(self.rest(member, timeout=1, retries=0).data)


def refuse(faults: Iterable[str]) -> None:
    if reasons := "; ".join(faults):
        sys.exit(f"larkwire-guard: refusing this node: {reasons}")


def leads_to(conninfo: str, member: Any) -> bool:
    return {f"{name}={member.conn_kwargs()[name]}" for name in ("host", "port")} <= set(conninfo.split())
