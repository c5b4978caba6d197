"""The nodes of a test cluster: their addresses, settings and disks.

A node is a machine. It runs etcd, and one member of each shard: a Patroni with its PostgreSQL.
"""

import base64
import compileall
import errno
import http.client
import json
import os
import shlex
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from processes import Group, Service

HERE = Path(__file__).resolve().parent
# The guard and its settings.
DEPLOY = HERE.parents[2] / "deploy/patroni"
PATRONI = Path(os.environ.get("LARKWIRE_PATRONI", "/opt/larkwire-patroni")) / "bin"
# Each further shard takes the next port after the first two.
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
    shards: int
    password: str
    relayed: bool
    disk_mb: int | None
    parameters: dict[str, str]
    tags: dict[str, str] = field(default_factory=dict)
    # Each node's, if they are named.
    zones: list[str] = field(default_factory=list)
    etcd_flags: dict[str, str] = field(default_factory=dict)
    any_etcd: bool = False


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
        write_private(self.folder / "cluster.json", json.dumps(asdict(self.settings), indent=2))

    def nodes(self) -> list["Node"]:
        return [Node(self, index) for index in range(len(self.settings.hosts))]

    def local_nodes(self) -> list["Node"]:
        return [Node(self, index) for index in self.settings.local]

    def shards(self) -> list["Shard"]:
        return [Shard(self, index) for index in range(self.settings.shards)]

    def url(self) -> str:
        return " ".join(shard.url() for shard in self.shards())


@dataclass(frozen=True)
class Shard:
    cluster: Cluster
    index: int

    def members(self) -> list["Member"]:
        return [Member(node, self.index) for node in self.cluster.nodes()]

    def preferred(self) -> "Member":
        """The member that leads whenever it can."""
        return self.members()[self.index % len(self.members())]

    def url(self) -> str:
        hosts = ",".join(member.address(POSTGRES) for member in self.members())
        return f"postgres://larkwire:{self.cluster.settings.password}@{hosts}/larkwire?sslmode=disable"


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
    def etcd(self) -> Service:
        return Service(self.folder / "etcd")

    def members(self) -> list["Member"]:
        return [Member(self, shard) for shard in range(self.cluster.settings.shards)]

    def patronis(self) -> Group:
        return Group([member.patroni for member in self.members()])

    def services(self) -> Group:
        return Group([*self.patronis().services, self.etcd])

    def listen(self, port: int) -> str:
        return f"{self.host}:{port + BEHIND_RELAY * self.cluster.settings.relayed}"

    def prepare(self) -> None:
        for folder in (self.folder, self.disk):
            folder.mkdir(exist_ok=True)
        if (size := self.cluster.settings.disk_mb) and not self.disk.is_mount():
            option = f"size={size * self.cluster.settings.shards}m"
            subprocess.run(["mount", "-t", "tmpfs", "-o", option, "tmpfs", self.disk], check=True)
        for member in self.members():
            member.write_settings()
        self.cut_mark.unlink(missing_ok=True)
        for path in (self.folder, self.disk, *self.folder.glob("*conf*"), *self.folder.glob("*conf*/*")):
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
            "auto-compaction-retention": "1h",
            **self.cluster.settings.etcd_flags,
        }
        self.etcd.start([program("etcd"), *(f"--{name}={value}" for name, value in flags.items())], USER)

    def start(self, clock_offset: str | None = None) -> None:
        if not self.patronis().processes():
            self.link_programs(clock_offset)
        for member in self.members():
            member.start()

    def link_programs(self, clock_offset: str | None) -> None:
        """Gives Patroni a folder of programs in which only PostgreSQL has the offset: it breaks Python's sleep."""
        folder = self.folder / "bin"
        programs = postgres_programs()
        remove(folder)
        folder.mkdir()
        for path in programs.iterdir():
            (folder / path.name).symlink_to(path)
        shutil.copytree(DEPLOY / "bin", folder, dirs_exist_ok=True)
        compileall.compile_dir(folder, quiet=1)
        if clock_offset:
            library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
            if not library:
                raise ClusterError("a clock offset needs libfaketime; run install.sh")
            settings = [f"LD_PRELOAD={library}", f"FAKETIME={clock_offset}", "FAKETIME_DISABLE_SHM=1"]
            wrapper = folder / "postgres"
            wrapper.unlink()
            wrapper.write_text(f'#!/bin/sh\nexec env {shlex.join([*settings, str(programs / "postgres")])} "$@"\n')
            wrapper.chmod(0o755)

    def check_etcd(self) -> None:
        """A new etcd has no version, and then 3.0 until its leader has asked all three members.

        Patroni exits on the first. On the second it picks an API that etcd no longer has, and with `use_proxies` keeps it.
        """
        version = fetch(f"http://{self.listen(ETCD)}/version").get("etcdcluster", "not_decided")
        if version in ("not_decided", "3.0.0"):
            raise ClusterError(f"etcd has yet to agree on its version; see {self.folder}/etcd.log")

    def check_relay(self) -> None:
        """With `use_proxies`, Patroni exits if its first call to etcd is refused."""
        if not fetch(f"http://{self.host}:{ETCD}/version"):
            raise ClusterError(f"the relay does not answer; see {self.cluster.folder}/relay.log")

    def change_etcd(self, call: str, **fields: str) -> None:
        body = json.dumps({name: base64.b64encode(value.encode()).decode() for name, value in fields.items()})
        if not fetch(f"http://{self.listen(ETCD)}/v3/kv/{call}", body.encode(), seconds=10):
            raise ClusterError(f"etcd did not answer; see {self.folder}/etcd.log")

    def wipe(self) -> None:
        if self.patronis().processes():
            raise ClusterError(f"{self.name} is running; kill it first")
        for member in self.members():
            remove(member.data)

    def save_disk(self) -> None:
        """Copies the disk as a power cut would leave it."""
        saved = self.folder / "saved"
        remove(saved)
        saved.mkdir()
        self.patronis().pause()
        try:
            subprocess.run(["cp", "-a", *(member.data for member in self.members()), saved], check=True)
        finally:
            self.patronis().resume()

    def restore_disk(self) -> None:
        if not (self.folder / "saved").exists():
            raise ClusterError(f"{self.name} has no saved disk; run `save` first")
        self.wipe()
        subprocess.run(["cp", "-a", *self.folder.glob("saved/*"), self.disk], check=True)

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


@dataclass(frozen=True)
class Member:
    """One shard's Patroni and PostgreSQL on one node."""

    node: Node
    shard: int

    def own(self, name: str) -> str:
        return f"{name}-{self.shard}" if self.shard else name

    @property
    def patroni(self) -> Service:
        return Service(self.node.folder / self.own("patroni"))

    @property
    def data(self) -> Path:
        return self.node.disk / self.own("data")

    @property
    def conf(self) -> Path:
        return self.node.folder / self.own("conf")

    def address(self, port: int) -> str:
        return f"{self.node.host}:{port + self.shard}"

    def start(self) -> None:
        program(str(PATRONI / "patroni"))
        self.patroni.start([str(self.node.folder / "bin/larkwire-patroni"), str(self.conf)], USER, self.environment())

    def environment(self) -> dict[str, str]:
        path = os.pathsep.join([str(self.node.folder / "bin"), str(PATRONI), os.defpath])
        return {"HOME": str(self.node.folder), "no_proxy": "*", "PATH": path}

    def status(self, check: str = "patroni") -> dict[str, Any]:
        """Patroni's own word on the member, or nothing if it is silent or fails the health check."""
        return fetch(f"http://{self.address(REST)}/{check}")

    def sql(self, script: str) -> str:
        address = f"postgres://postgres@{self.address(POSTGRES)}/postgres?connect_timeout=2"
        command = [str(postgres_programs() / "psql"), "-qXAt", "-v", "ON_ERROR_STOP=1", address]
        env = {"PGPASSWORD": self.node.cluster.settings.password}
        result = subprocess.run(command, input=script, env=env, text=True, capture_output=True, check=False)
        if result.returncode != 0:
            raise ClusterError(result.stderr)
        return result.stdout.strip()

    def write_settings(self) -> None:
        settings = self.settings()
        settings["postgresql"]["parameters"].setdefault("larkwire.members", "node0,node1,node2")
        write_conf(self.conf, settings)

    def settings(self) -> dict[str, Any]:
        node, settings = self.node, self.node.cluster.settings
        # Behind a relay a node has one way to etcd, so that the relay knows whose traffic it is.
        if settings.relayed:
            etcd: dict[str, Any] = {"hosts": [f"{node.host}:{ETCD}"], "use_proxies": True}
        elif settings.any_etcd:
            etcd = {"hosts": [f"{host}:{ETCD}" for host in settings.hosts]}
        else:
            etcd = {"url": f"http://{node.host}:{ETCD}", "hosts": [f"http://{host}:{ETCD}" for host in settings.hosts]}
        account = {"password": settings.password}
        parameters = {"unix_socket_directories": "", "dynamic_shared_memory_type": "mmap"}
        if settings.disk_mb:
            parameters |= {"max_wal_size": f"{settings.disk_mb // 4}MB"}
        zone = {"larkwire.zone": settings.zones[node.index]} if settings.zones else {}
        # One shard is as well off on any machine.
        preferred = settings.shards > 1 and self == Shard(node.cluster, self.shard).preferred()
        return {
            "scope": self.own("larkwire"),
            "name": node.name,
            "tags": {"failover_priority": 2 if preferred else 1, **settings.tags},
            "etcd3": etcd,
            # Patroni takes some parameters only from here.
            "bootstrap": {"dcs": {"postgresql": {"parameters": settings.parameters}}},
            "restapi": {"listen": node.listen(REST + self.shard), "connect_address": self.address(REST)},
            "postgresql": {
                "listen": node.listen(POSTGRES + self.shard),
                "connect_address": self.address(POSTGRES),
                "data_dir": str(self.data),
                "pgpass": str(node.folder / self.own("pgpass")),
                "authentication": {
                    "superuser": {"username": "postgres", **account},
                    "replication": {"username": "replicator", **account},
                },
                "pg_hba": [f"host {database} all all scram-sha-256" for database in ("all", "replication")],
                "parameters": parameters | zone | settings.parameters,
            },
        }


def write_conf(folder: Path, settings: dict[str, Any]) -> None:
    folder.mkdir(exist_ok=True)
    write_private(folder / "1-ledger.yml", (DEPLOY / "patroni.yml").read_text())
    write_private(folder / "2-node.yml", json.dumps(settings, indent=2))


def fetch(url: str, body: bytes | None = None, seconds: float = 1) -> dict[str, Any]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(url, body, seconds) as response:
            return dict(json.load(response))
    except (OSError, ValueError, http.client.HTTPException):
        return {}


def postgres_programs() -> Path:
    found = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"), key=lambda path: float(path.parts[-3]))
    return (found[-1] if found else Path(program("initdb"))).parent


def program(name: str) -> str:
    if found := shutil.which(name):
        return found
    raise ClusterError(f"{name} is not installed; run {HERE / 'install.sh'}")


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


def write_private(path: Path, content: str) -> None:
    """It is synced, so that a node can be started again after a power cut."""
    path.touch(mode=0o600)
    with path.open("w") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
