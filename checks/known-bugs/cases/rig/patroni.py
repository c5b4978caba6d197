"""Three machines as docs/runbooks/patroni.md prints them, each in a network namespace of its own, with edges and payers.

It must run as root in a network namespace that is its own, as run.py gives it. Patroni is taken from $LARKWIRE_PATRONI,
or else from where crates/ledger/cluster/install.sh puts it. The guard and patroni.yml come from deploy/, unchanged.
"""

import collections
import contextlib
import http.client
import http.server
import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import uuid
from pathlib import Path

import rig
from rig import CHECKOUT, LARKWIRE, need

BEGAN = time.monotonic()
PASSWORD = "CHANGE"


def say(*words):
    print(f"{time.strftime('%H:%M:%S')} {time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def until(test, seconds, pause=0.3):
    return rig.until(test, seconds, pause)


def sh(command, **options):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True, **options).stdout


def fetch(url, body=None, seconds=1, method=None):
    request = urllib.request.Request(url, body and json.dumps(body).encode(), method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=seconds) as response:
            return json.load(response)
    except (OSError, ValueError, http.client.HTTPException):
        return {}


class Service:
    """A program and all that it starts. They stay below a parent that adopts orphans."""

    def __init__(self, words, log, env, enter=(), user=""):
        self.words, self.log, self.env, self.enter, self.user = [str(it) for it in words], log, env, enter, user
        self.parent = None

    def start(self):
        with open(self.log, "ab") as log:
            words = [*self.enter, sys.executable, "-S", Path(__file__).with_name("adopter.py"), self.user, *self.words]
            self.parent = subprocess.Popen(
                words, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/"
            )
        return self

    def pids(self):
        if not self.parent or self.parent.poll() is not None:
            return []
        children = collections.defaultdict(list)
        for name in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{name}/stat").read_text().rpartition(")")[2].split()
                if fields[0] != "Z":
                    children[int(fields[1])].append(int(name))
        family = [self.parent.pid]
        for pid in family:
            family.extend(children[pid])
        return family[1:]

    def send(self, number, pids=None):
        for pid in self.pids() if pids is None else pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def pause(self):
        for _ in range(2):
            self.send(signal.SIGSTOP)

    def resume(self):
        self.send(signal.SIGCONT)

    def kill(self):
        self.pause()
        while self.pids():
            self.send(signal.SIGKILL)
            time.sleep(0.02)


class Machine:
    def __init__(self, site, number):
        self.site, self.number, self.name, self.host = site, number, f"db{number}", f"10.0.0.{number}"
        self.home = site.folder / self.name
        self.disk = self.home / "disk"
        self.disk.mkdir(parents=True)
        if site.disk_mb:
            sh(f"mount -t tmpfs -o size={site.disk_mb}m tmpfs {self.disk}")
        holder = Service(["unshare", "--net", "sleep", "7200"], os.devnull, {"PATH": os.environ["PATH"]}).start()
        own = os.readlink("/proc/self/ns/net")
        pid = need(
            until(lambda: [it for it in holder.pids() if os.readlink(f"/proc/{it}/ns/net") != own], 5, 0.02), "netns"
        )[0]
        self.enter = ["nsenter", f"--net=/proc/{pid}/ns/net"]
        sh(f"ip link add wire{number} type veth peer name eth0 netns {pid}; ip link set wire{number} master switch up")
        sh(
            f"{' '.join(self.enter)} sh -ec 'ip link set lo up; ip addr add {self.host}/24 dev eth0; ip link set eth0 up'"
        )
        self.env = {"PATH": site.path, "HOME": str(self.home)}
        peers = ",".join(f"db{it}=http://10.0.0.{it}:2380" for it in (1, 2, 3))
        etcd = (
            f"etcd --name={self.name} --data-dir={self.home}/etcd --initial-cluster={peers} "
            f"--listen-peer-urls=http://{self.host}:2380 --initial-advertise-peer-urls=http://{self.host}:2380 "
            f"--listen-client-urls=http://{self.host}:2379 --advertise-client-urls=http://{self.host}:2379"
        )
        self.etcd = self.service("etcd", etcd.split())
        self.patronis = [self.service(f"patroni{it}", ["patroni", self.settings(it)]) for it in range(site.shards)]
        self.patroni, self.data = self.patronis[0], self.disk / "shard0"
        self.gatherers = []
        for name in ("crt", "key"):
            shutil.copy(site.folder / f"server.{name}", self.home / f"{self.name}.{name}")
        sh(f"chown -R postgres: {self.home}")

    def service(self, name, words, user="postgres", **env):
        return Service(words, self.home / f"{name}.log", {**self.env, **env}, self.enter, user)

    def settings(self, shard):
        """The manual's file. Each shard has its own scope, ports and data folder, and the buffers are smaller."""
        folder = self.home / f"shard{shard}"
        folder.mkdir()
        shutil.copy(self.site.deploy / "patroni.yml", folder)
        rest, server = f"{self.host}:{8008 + shard}", f"{self.host}:{port(shard)}"
        node = {
            "scope": f"larkwire{shard}",
            "name": self.name,
            "etcd3": {"hosts": [f"10.0.0.{it}:2379" for it in (1, 2, 3)]},
            "restapi": {"listen": rest, "connect_address": rest},
            "postgresql": {
                "listen": server,
                "connect_address": server,
                "data_dir": f"{self.disk}/shard{shard}",
                "authentication": {
                    "superuser": {"username": "postgres", "password": PASSWORD},
                    "replication": {"username": "replicator", "password": PASSWORD},
                },
                "pg_hba": [
                    "hostssl all all 10.0.0.0/16 scram-sha-256",
                    "hostssl replication replicator 10.0.0.0/24 scram-sha-256",
                ],
                "parameters": {
                    "larkwire.members": "db1,db2,db3",
                    "larkwire.zone": f"eu-{'abc'[self.number - 1]}",
                    "larkwire.region": "eu",
                    "shared_buffers": "64MB",
                    "ssl": "on",
                    "ssl_cert_file": f"{self.home}/{self.name}.crt",
                    "ssl_key_file": f"{self.home}/{self.name}.key",
                    # The three machines share a file system here.
                    "unix_socket_directories": str(self.home),
                },
            },
        }
        if self.site.preferences and shard % 3 + 1 == self.number:
            node["tags"] = {"failover_priority": 2}
        if self.site.own_pgpass:
            node["postgresql"]["pgpass"] = f"{self.home}/pgpass{shard}"
        self.site.adjust(self, node)
        (folder / "this-node.yml").write_text(json.dumps(node, indent=1))
        return folder

    def services(self):
        return [self.etcd, *self.patronis, *self.gatherers]

    def pause(self):
        for service in self.services():
            service.pause()

    def resume(self):
        for service in self.services():
            service.resume()

    def status(self, shard=0):
        return fetch(f"http://{self.host}:{8008 + shard}/patroni")

    def sql(self, statement, shard=0, database="postgres"):
        url = f"postgres://postgres:{PASSWORD}@{self.host}:{port(shard)}/{database}?connect_timeout=2"
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = subprocess.run(
                ["psql", "-qXAt", url, "-c", statement],
                env={"PATH": self.site.path},
                capture_output=True,
                text=True,
                timeout=20,
                check=False,
            )
            return done.stdout.strip() if done.returncode == 0 else None
        return None

    def fill(self):
        with contextlib.suppress(OSError), open(self.disk / "filler", "ab", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))


def port(shard):
    return 5432 + 10 * shard


class Site:
    def __init__(self, shards=1, own_pgpass=True, preferences=True, disk_mb=0, adjust=lambda machine, node: None):
        self.shards, self.own_pgpass, self.preferences, self.disk_mb = shards, own_pgpass, preferences, disk_mb
        self.adjust = adjust
        need(len(sh("ip -o link show up").splitlines()) == 1, "start this in a network namespace with only loopback")
        self.larkwire, self.deploy = LARKWIRE, CHECKOUT / "deploy/patroni"
        self.folder = Path(tempfile.mkdtemp(prefix="s"))
        self.folder.chmod(0o755)
        shutil.copytree(self.deploy / "bin", self.folder / "bin")
        patroni = os.environ.get("LARKWIRE_PATRONI", "/opt/larkwire-patroni")
        self.path = (
            f"{self.folder}/bin:{patroni}/bin:{max(Path('/usr/lib/postgresql').glob('*/bin'))}:/usr/sbin:/usr/bin:/bin"
        )
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2"
        sh(f"{new} -keyout ca.key -out ca.crt -subj /CN=ca", cwd=self.folder)
        sh(
            f"{new} -keyout server.key -out server.crt -subj /CN=server -CA ca.crt -CAkey ca.key -addext "
            "basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1,IP:10.0.0.1,IP:10.0.0.2,IP:10.0.0.3",
            cwd=self.folder,
        )
        sh(
            "ip link add switch address 02:00:00:00:00:64 type bridge && ip addr add 10.0.0.100/24 dev switch && ip link set switch up"
        )
        self.machines = [Machine(self, it) for it in (1, 2, 3)]

    def start_etcd(self):
        for machine in self.machines:
            machine.etcd.start()
        for machine in self.machines:
            need(
                until(
                    lambda: (
                        fetch(f"http://{machine.host}:2379/version").get("etcdcluster", "")[:3] > "3.0"  # noqa: B023
                        and fetch(f"http://{machine.host}:2379/health").get("health") == "true"  # noqa: B023
                    ),
                    30,
                ),
                "etcd",
            )

    def up(self, gatherers=False):
        """Each shard begins on the machine that should lead it."""
        self.start_etcd()
        for shard in range(self.shards):
            self.machines[shard % 3].patronis[shard].start()
        for shard in range(self.shards):
            need(until(lambda: self.primary(shard), 60), "a first primary")  # noqa: B023
            for machine in self.machines:
                if not machine.patronis[shard].pids():
                    machine.patronis[shard].start()
        need(until(self.is_healthy, 120), "healthy shards")
        return self.create_ledger(gatherers)

    def create_ledger(self, gatherers=False):
        for shard in range(self.shards):
            self.primary(shard).sql(f"CREATE ROLE larkwire LOGIN PASSWORD '{PASSWORD}'", shard)
            self.primary(shard).sql("CREATE DATABASE larkwire OWNER larkwire", shard)
        sh(f"{self.larkwire} ledger init", env={"LARKWIRE_LEDGER": self.urls()})
        for machine in self.machines if gatherers else []:
            for shard in range(self.shards):
                words = [self.larkwire, "ledger", "gather", "--listen", f"{machine.host}:{port(shard) + 1}"]
                machine.gatherers.append(
                    machine.service(f"gatherer{shard}", words, "", LARKWIRE_LEDGER=self.url(shard, [machine])).start()
                )
        say("the ledger is up:", self.state())
        return self

    def url(self, shard, machines=None):
        hosts = ",".join(f"{it.host}:{port(shard)}" for it in machines or self.machines)
        return f"postgres://larkwire:{PASSWORD}@{hosts}/larkwire?sslrootcert={self.folder}/ca.crt"

    def urls(self):
        return " ".join(map(self.url, range(self.shards)))

    def primary(self, shard=0):
        found = [
            (status.get("timeline", 0), it.number)
            for it in self.machines
            if (status := it.status(shard)).get("role") == "primary"
        ]
        return self.machines[max(found)[1] - 1] if found else None

    def is_whole(self, shard=0):
        """A primary that takes writes, and two standbys that stream and that the guard trusts."""
        if not (primary := self.primary(shard)):
            return False
        if [row.get("sync_state") for row in primary.status(shard).get("replication", [])] != ["quorum"] * 2:
            return False
        trusted = "SELECT pg_read_file('larkwire.caught-up', 0, 64, true) = extract(epoch FROM pg_postmaster_start_time())::text"
        return (
            all(it.sql(trusted, shard) == "t" for it in self.machines)
            and primary.sql("SHOW default_transaction_read_only", shard) == "off"
        )

    def is_healthy(self):
        return all(
            (not self.preferences or self.primary(it) is self.machines[it % 3]) and self.is_whole(it)
            for it in range(self.shards)
        )

    def state(self):
        return " | ".join(
            " ".join(
                f"{it.name}={(status := it.status(shard)).get('role')}/{status.get('replication_state') or status.get('state')}/{status.get('timeline')}"
                for it in self.machines
            )
            for shard in range(self.shards)
        )


class Payers:
    """A backend that counts each key's runs, edges before it, and callers that pay with new keys."""

    def __init__(self, site, edges=1, callers=2, pause=0.05):
        self.runs, self.receipts, self.times, self.wrong = collections.Counter(), {}, [], []
        self.refused, self.is_over, self.answers = set(), False, collections.Counter()
        runs = self.runs

        class Backend(http.server.BaseHTTPRequestHandler):
            protocol_version, wbufsize = "HTTP/1.1", -1

            def do_POST(self):
                self.rfile.read(int(self.headers.get("content-length", 0)))
                if key := self.headers.get("idempotency-key"):
                    runs[key.strip('"')] += 1
                self.send_response(200)
                self.send_header("content-length", "32")
                self.end_headers()
                self.wfile.write(uuid.uuid4().hex.encode())

            do_GET = do_OPTIONS = do_POST

            def log_message(self, *_):
                pass

        backend = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Backend)
        threading.Thread(target=backend.serve_forever, daemon=True).start()
        self.context = ssl.create_default_context(cafile=site.folder / "ca.crt")
        self.ports, self.edges = [4430 + it for it in range(edges)], []
        for number in self.ports:
            words = f"edge --listen 127.0.0.1:{number} --backend http://127.0.0.1:{backend.server_port} --workers 1"
            words += f" --cert {site.folder}/server.crt --key {site.folder}/server.key"
            env = {"LARKWIRE_LEDGER": site.urls(), "HOME": str(site.folder)}
            self.edges.append(Service([site.larkwire, *words.split()], site.folder / f"edge{number}.log", env).start())
        for number in self.ports:
            need(until(lambda: self.pay(str(uuid.uuid4()), number)[0] == 200, 30), "a first payment")  # noqa: B023
        for index in range(callers):
            threading.Thread(target=self.call, args=(self.ports[index % edges], pause), daemon=True).start()

    def pay(self, key, number=4430):
        line = http.client.HTTPSConnection("127.0.0.1", number, context=self.context, timeout=30)
        try:
            line.request("POST", "/pay", b"{}", {"idempotency-key": key, "authorization": "Bearer a"})
            response = line.getresponse()
            status, verdict, body = response.status, response.getheader("larkwire-verdict"), response.read()
        except (OSError, http.client.HTTPException) as error:
            status, verdict, body = 0, type(error).__name__, b""
        line.close()
        self.answers[status, verdict] += 1
        if status == 200 and self.receipts.setdefault(key, body) != body:
            self.wrong.append(f"{key} got two receipts")
        return status, verdict, body

    def call(self, number, pause):
        while not self.is_over:
            key = str(uuid.uuid4())
            status, verdict, _ = self.pay(key, number)
            if status == 200:
                self.times.append(time.monotonic())
            elif verdict == "unavailable":
                self.refused.add(key)
            time.sleep(pause)

    def flows_since(self, moment):
        return sum(it > moment for it in self.times[-50:]) >= 10

    def longest_gap(self, since):
        times = [since, *(it for it in self.times if it > since), time.monotonic()]
        return max(after - before for before, after in itertools.pairwise(times))
