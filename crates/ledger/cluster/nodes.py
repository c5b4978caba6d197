"""The nodes of a test cluster: their addresses, settings and disks."""

import errno
import functools
import http.client
import json
import os
import re
import shlex
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, TypeVar

from processes import Service

POSTGRES, REST, ETCD, ETCD_PEER = 15432, 18008, 12379, 12380
# On one machine a relay takes each of the first three ports, and the server listens this much higher.
BEHIND_RELAY = 100
# PostgreSQL refuses to run as root.
USER = "postgres" if os.geteuid() == 0 else None

T = TypeVar("T")


class ClusterError(Exception):
    """A failure whose message is all that the user needs."""


@dataclass(frozen=True)
class Settings:
    """What `up` chose. Later commands read it from cluster.json."""

    hosts: list[str]
    local: list[int]
    password: str
    relayed: bool
    disk_mb: int | None
    parameters: dict[str, str]


@dataclass(frozen=True)
class Cluster:
    folder: Path
    settings: Settings

    @staticmethod
    def load(folder: Path) -> "Cluster":
        try:
            return Cluster(folder, Settings(**json.loads((folder / "cluster.json").read_text())))
        except FileNotFoundError:
            raise ClusterError(f"{folder} holds no cluster; start one with `up`") from None

    def save(self) -> None:
        write_private(self.folder / "cluster.json", asdict(self.settings))

    def nodes(self) -> list["Node"]:
        return [Node(self, index) for index in range(len(self.settings.hosts))]

    def local_nodes(self) -> list["Node"]:
        return [Node(self, index) for index in self.settings.local]

    def url(self) -> str:
        hosts = ",".join(f"{host}:{POSTGRES}" for host in self.settings.hosts)
        return f"postgres://larkwire:{self.settings.password}@{hosts}/larkwire?sslmode=disable"


@dataclass(frozen=True)
class Node:
    cluster: Cluster
    index: int

    @property
    def name(self) -> str:
        return f"node{self.index}"

    @property
    def host(self) -> str:
        return self.cluster.settings.hosts[self.index]

    @property
    def folder(self) -> Path:
        return self.cluster.folder / self.name

    @property
    def disk(self) -> Path:
        return self.folder / "disk"

    @property
    def cut_mark(self) -> Path:
        """While this file exists, the relay passes nothing to or from the node."""
        return self.folder / "cut"

    @property
    def patroni(self) -> Service:
        return Service(self.folder / "patroni")

    @property
    def etcd(self) -> Service:
        return Service(self.folder / "etcd")

    def listen(self, port: int) -> str:
        return f"{self.host}:{port + BEHIND_RELAY * self.cluster.settings.relayed}"

    def prepare(self) -> None:
        for folder in (self.folder, self.disk, self.folder / "conf"):
            folder.mkdir(exist_ok=True)
        if (size := self.cluster.settings.disk_mb) and not self.disk.is_mount():
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs", self.disk], check=True)
        shutil.copy(Path(__file__).with_name("patroni.yml"), self.folder / "conf/1-ledger.yml")
        write_private(self.folder / "conf/2-node.yml", self.patroni_settings())
        self.cut_mark.unlink(missing_ok=True)
        for path in (self.folder, self.disk, self.folder / "conf", *self.folder.glob("conf/*")):
            if USER:
                shutil.chown(path, USER, USER)

    def start_etcd(self) -> None:
        peers = ",".join(f"{node.name}=http://{node.host}:{ETCD_PEER}" for node in self.cluster.nodes())
        flags = {
            "name": self.name,
            "data-dir": self.folder / "etcd",
            "initial-cluster": peers,
            "listen-peer-urls": f"http://{self.host}:{ETCD_PEER}",
            "initial-advertise-peer-urls": f"http://{self.host}:{ETCD_PEER}",
            "listen-client-urls": f"http://{self.listen(ETCD)}",
            "advertise-client-urls": f"http://{self.host}:{ETCD}",
        }
        if etcd_api() == "etcd":
            flags["enable-v2"] = "true"
        self.etcd.start([program("etcd"), *(f"--{name}={value}" for name, value in flags.items())], USER)

    def start(self, clock_offset: str | None = None) -> None:
        self.link_programs(clock_offset)
        env = {"HOME": str(self.folder), "no_proxy": "*"}
        self.patroni.start([program("patroni"), str(self.folder / "conf")], USER, env)

    def link_programs(self, clock_offset: str | None) -> None:
        """Gives Patroni a folder of programs in which only PostgreSQL has the offset: it breaks Python's sleep."""
        folder, programs = self.folder / "bin", postgres_programs()
        remove(folder)
        folder.mkdir()
        for path in programs.iterdir():
            (folder / path.name).symlink_to(path)
        if clock_offset:
            library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
            if not library:
                raise ClusterError("a clock offset needs libfaketime; run install.sh")
            settings = [f"LD_PRELOAD={library}", f"FAKETIME={clock_offset}", "FAKETIME_DISABLE_SHM=1"]
            wrapper = folder / "postgres"
            wrapper.unlink()
            wrapper.write_text(f'#!/bin/sh\nexec env {shlex.join([*settings, str(programs / "postgres")])} "$@"\n')
            wrapper.chmod(0o755)

    def status(self, check: str = "patroni") -> dict[str, Any]:
        """Patroni's own word on the node, or nothing if it is silent or fails the health check."""
        return fetch(f"http://{self.host}:{REST}/{check}")

    def check_etcd(self) -> None:
        """Patroni exits if it meets an etcd that has yet to agree on its version."""
        if not fetch(f"http://{self.listen(ETCD)}/version").get("etcdcluster", "").startswith("3"):
            raise ClusterError(f"etcd has no quorum; see {self.folder}/etcd.log")

    def wipe(self) -> None:
        if self.patroni.processes():
            raise ClusterError(f"{self.name} is running; kill it first")
        remove(self.disk / "data")

    def save_disk(self) -> None:
        """Copies the disk as a power cut would leave it."""
        remove(self.folder / "saved")
        self.patroni.pause()
        try:
            subprocess.run(["cp", "-a", self.disk / "data", self.folder / "saved"], check=True)
        finally:
            self.patroni.resume()

    def restore_disk(self) -> None:
        if not (self.folder / "saved").exists():
            raise ClusterError(f"{self.name} has no saved disk; run `save` first")
        self.wipe()
        subprocess.run(["cp", "-a", self.folder / "saved", self.disk / "data"], check=True)

    def fill_disk(self) -> None:
        if not self.disk.is_mount():
            raise ClusterError("`fill` needs a cluster that was started with --disk-mb")
        try:
            with (self.disk / "filler").open("ab", buffering=0) as filler:
                while True:
                    filler.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise

    def free_disk(self) -> None:
        (self.disk / "filler").unlink(missing_ok=True)

    def patroni_settings(self) -> dict[str, Any]:
        settings = self.cluster.settings
        # Behind a relay a node has one way to etcd, so that the relay knows whose traffic it is.
        etcd_hosts = [self.host] if settings.relayed else settings.hosts
        account = {"password": settings.password}
        parameters = {"unix_socket_directories": "", "dynamic_shared_memory_type": "mmap"}
        if settings.disk_mb:
            parameters |= {"max_wal_size": f"{settings.disk_mb // 4}MB"}
        return {
            "name": self.name,
            etcd_api(): {"hosts": [f"{host}:{ETCD}" for host in etcd_hosts], "use_proxies": True},
            "restapi": {"listen": self.listen(REST), "connect_address": f"{self.host}:{REST}"},
            "postgresql": {
                "listen": self.listen(POSTGRES),
                "connect_address": f"{self.host}:{POSTGRES}",
                "data_dir": str(self.disk / "data"),
                "bin_dir": str(self.folder / "bin"),
                "pgpass": str(self.folder / "pgpass"),
                "authentication": {
                    "superuser": {"username": "postgres", **account},
                    "replication": {"username": "replicator", **account},
                },
                "pg_hba": [f"host {database} all all scram-sha-256" for database in ("all", "replication")],
                "parameters": parameters | settings.parameters,
            },
        }


@functools.cache
def etcd_api() -> str:
    """Through etcd's v3 API, an older Patroni can wake from a pause and overwrite its successor's leader key.

    The other nodes then rewind to follow it, and lose commits. Through v2 it compares before it writes.
    """
    banner = subprocess.run([program("patroni"), "--version"], capture_output=True, text=True, check=True).stdout
    return "etcd3" if [int(part) for part in re.findall(r"\d+", banner)] >= [3, 0, 4] else "etcd"


def fetch(url: str) -> dict[str, Any]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(url, timeout=1) as response:
            return dict(json.load(response))
    except (OSError, ValueError, http.client.HTTPException):
        return {}


def postgres_programs() -> Path:
    found = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"), key=lambda path: float(path.parts[-3]))
    return (found[-1] if found else Path(program("initdb"))).parent


def program(name: str) -> str:
    if found := shutil.which(name):
        return found
    raise ClusterError(f"{name} is not installed; run {Path(__file__).with_name('install.sh')}")


def retry(action: Callable[[], T], seconds: float) -> T:
    deadline = time.monotonic() + seconds
    while True:
        try:
            return action()
        except ClusterError:
            if time.monotonic() >= deadline:
                raise
        time.sleep(0.3)


def remove(folder: Path) -> None:
    if folder.exists():
        shutil.rmtree(folder)


def write_private(path: Path, content: dict[str, Any]) -> None:
    path.touch(mode=0o600)
    path.write_text(json.dumps(content, indent=2))
