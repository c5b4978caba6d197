"""Runs a sharded ledger on three nodes, for tests, and injects faults into them.

Each shard is a Patroni cluster with a member on every node, and each node leads one shard.

Patroni's and etcd's ports take no password, so use other machines only on a network that you trust.
"""

import argparse
import json
import os
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import edges
from nodes import HERE, USER, Cluster, ClusterError, Member, Node, Settings, Shard, retry
from processes import Group, Service, stat

START_SECONDS = 180
# What bin/larkwire-guard writes once a standby's word counts.
CAUGHT_UP = """
    SELECT pg_read_file('larkwire.caught-up', 0, 64, true) = extract(epoch FROM pg_postmaster_start_time())::text
"""

FAULTS: dict[str, tuple[str, Callable[[Node], object]]] = {
    "kill": ("SIGKILL the node's Patronis and PostgreSQL servers", lambda node: node.patronis().kill()),
    "pause": ("SIGSTOP them", lambda node: node.patronis().pause()),
    "resume": ("SIGCONT them", lambda node: node.patronis().resume()),
    "power-off": ("SIGKILL them and the node's etcd", lambda node: node.services().kill()),
    "cut": ("cut the node off from edges, replicas and etcd", lambda node: node.cut_mark.touch()),
    "heal": ("end the cut", lambda node: node.cut_mark.unlink(missing_ok=True)),
    "wipe": ("empty a killed node's disk", Node.wipe),
    "save": ("copy the node's disk", Node.save_disk),
    "restore": ("put that copy back on a killed node", Node.restore_disk),
    "fill": ("fill the node's disk (needs --disk-mb)", Node.fill_disk),
    "free": ("undo `fill`", Node.free_disk),
    "switchover": ("ask for the node to lead the first shard", lambda node: switch_over(node.members()[0])),
}


def main() -> None:
    args = parser().parse_args()
    try:
        run(args, args.folder.resolve())
    except (ClusterError, subprocess.CalledProcessError, OSError) as error:
        sys.exit(f"cluster: {error}")


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="cluster", description=__doc__)
    top.add_argument("folder", type=Path, help="holds the cluster's settings, data and logs")
    verbs = top.add_subparsers(dest="verb", required=True, metavar="VERB")

    start = verbs.add_parser("up", help="start the cluster, wait until it is healthy and print its URL")
    start.add_argument("--shards", type=int, choices=range(1, 13), default=3, metavar="N", help="default: 3")
    start.add_argument("--edges", type=int, default=0, help="also create the ledger, and start edges and a backend")
    start.add_argument("--larkwire", type=Path, default=HERE / "../../../target/release/larkwire", help="its path")
    start.add_argument("--hosts", help="three machines' IP addresses, with commas; run `up` on each at once")
    start.add_argument("--node", type=int, choices=range(3), help="which of --hosts this machine is")
    start.add_argument("--direct", action="store_true", help="no relay on loopback: faster, but no `cut`")
    start.add_argument("--disk-mb", type=int, help="keep each node on a tmpfs of this size a shard (needs root)")
    start.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a PostgreSQL setting")
    start.add_argument("--zones", help="the three nodes' `larkwire.zone`, with commas")
    start.add_argument("--tag", action="append", default=[], metavar="NAME=VALUE", help="a Patroni tag")
    start.add_argument("--etcd", action="append", default=[], metavar="NAME=VALUE", help="a flag of etcd's")
    start.add_argument("--any-etcd", action="store_true", help="no node prefers the etcd on its own machine")
    start.add_argument("--owner", type=int, metavar="PID", help="stop the cluster when this process exits")
    down_verb = verbs.add_parser("down", help="kill all that `up` started here")
    down_verb.add_argument("--after", type=int, metavar="PID", help="first wait for this process to exit")

    for name, description in (
        ("url", "print the value for --ledger: every shard's URL, or one's"),
        ("primary", "print the number of the node that leads a shard, by default the first"),
        ("synchronous", "print the number of a standby that its commits can wait for"),
    ):
        verbs.add_parser(name, help=description).add_argument("--shard", type=int)
    healthy = verbs.add_parser("healthy", help="succeed if any one node could be lost, and primaries are spread")
    healthy.add_argument("--wait", type=float, default=0, metavar="SECONDS")
    listing = verbs.add_parser("processes", help="print the IDs of a node's processes, or of every node's")
    listing.add_argument("node", type=int, choices=range(3), nargs="?")
    verbs.add_parser("reset", help="break all connections and end every cut, dropping what was held back")
    verbs.add_parser("forget", help="delete one of the first shard's keys from etcd").add_argument("key")
    restart = verbs.add_parser("start", help="start a killed node")
    restart.add_argument("node", type=int, choices=range(3))
    restart.add_argument("clock_offset", nargs="?", help="such as +5h; put -- before a negative one")
    losing = verbs.add_parser("lose", help="`kill` several nodes at one instant")
    losing.add_argument("nodes", type=int, choices=range(3), nargs="+")
    for name, (description, _) in FAULTS.items():
        verbs.add_parser(name, help=description).add_argument("node", type=int, choices=range(3))
    return top


def run(args: argparse.Namespace, folder: Path) -> None:
    if args.verb == "up":
        cluster = Cluster.load(folder) if (folder / "cluster.json").exists() else create(folder, args)
        up(cluster, args)
        return
    cluster = Cluster.load(folder)
    match args.verb:
        case "down":
            while args.after and stat(args.after):
                time.sleep(0.5)
            down(cluster)
        case "url":
            print(cluster.url() if args.shard is None else chosen_shard(cluster, args).url())
        case "primary":
            print(primary(chosen_shard(cluster, args)).node.index)
        case "synchronous":
            print(synchronous(chosen_shard(cluster, args))[0].node.index)
        case "healthy":
            retry(lambda: check_health(cluster), args.wait)
        case "processes":
            for node in cluster.local_nodes() if args.node is None else [Node(cluster, args.node)]:
                print(*node.services().processes())
        case "reset":
            Service(cluster.folder / "relay").kill()
            for node in cluster.local_nodes():
                node.cut_mark.unlink(missing_ok=True)
            start_relay(cluster)
        case "forget":
            cluster.local_nodes()[0].change_etcd("deleterange", key=f"/service/larkwire/{args.key}")
        case "lose":
            Group([service for index in args.nodes for service in Node(cluster, index).patronis().services]).kill()
        case _ if args.node not in cluster.settings.local:
            raise ClusterError(f"node {args.node} is on another machine")
        case "cut" if not cluster.settings.relayed:
            raise ClusterError("`cut` needs a cluster on loopback, without --direct")
        case "start":
            Node(cluster, args.node).start_etcd()
            retry(Node(cluster, args.node).check_etcd, START_SECONDS)
            Node(cluster, args.node).start(args.clock_offset)
        case fault:
            FAULTS[fault][1](Node(cluster, args.node))


def chosen_shard(cluster: Cluster, args: argparse.Namespace) -> Shard:
    if (index := args.shard or 0) not in range(cluster.settings.shards):
        raise ClusterError(f"--shard takes 0 to {cluster.settings.shards - 1}")
    return Shard(cluster, index)


def create(folder: Path, args: argparse.Namespace) -> Cluster:
    password = os.environ.get("LARKWIRE_CLUSTER_PASSWORD", "")
    if args.hosts:
        hosts, local = args.hosts.split(","), [args.node]
        if len(hosts) != 3 or args.node is None or not password:
            raise ClusterError("--hosts needs three addresses, --node and a shared LARKWIRE_CLUSTER_PASSWORD")
    else:
        # All of 127/8 is loopback, so clusters side by side can have the same ports.
        network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
        hosts, local = [f"{network}.{10 + index}" for index in range(3)], [0, 1, 2]
    if password and not (password.isascii() and password.isalnum()):
        raise ClusterError("LARKWIRE_CLUSTER_PASSWORD may hold only letters and digits")
    if not all("=" in setting for setting in args.set + args.tag + args.etcd):
        raise ClusterError("--set, --tag and --etcd take NAME=VALUE")
    zones = args.zones.split(",") if args.zones else []
    if len(zones) not in (0, 3):
        raise ClusterError("--zones needs three names")
    folder.mkdir(parents=True, exist_ok=True)
    if USER:
        folder.chmod(folder.stat().st_mode | 0o011)
        if subprocess.run(["test", "-x", folder], user=USER, check=False).returncode != 0:
            raise ClusterError(f"the user {USER} cannot reach {folder}; choose a folder under /tmp or /var/tmp")
    relayed = not (args.hosts or args.direct)
    parameters, tags, etcd = (dict(pair.split("=", 1) for pair in pairs) for pairs in (args.set, args.tag, args.etcd))
    password = password or secrets.token_hex(12)
    settings = Settings(
        hosts, local, args.shards, password, relayed, args.disk_mb, parameters, tags, zones, etcd, args.any_etcd
    )
    cluster = Cluster(folder, settings)
    cluster.save()
    return cluster


def up(cluster: Cluster, args: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if args.owner:
            command = [sys.executable, str(HERE / "cluster"), str(cluster.folder), "down", f"--after={args.owner}"]
            Service(cluster.folder / "watch").start(command, None)
        start_relay(cluster)
        for node in cluster.local_nodes():
            node.prepare()
            node.start_etcd()
        for node in cluster.local_nodes():
            retry(node.check_etcd, START_SECONDS)
            retry(node.check_relay, START_SECONDS)
        start_members(cluster)
        retry(lambda: check_health(cluster), START_SECONDS)
        for shard in cluster.shards():
            retry(partial(create_database, shard), START_SECONDS)
        print(cluster.url())
        if args.edges:
            print(f"Send phones with: {edges.start(cluster, args.larkwire.resolve(), args.edges)}")
    except BaseException:
        down(cluster)
        raise


def start_relay(cluster: Cluster) -> None:
    if cluster.settings.relayed:
        command = [sys.executable, "-B", str(HERE / "relay.py"), str(cluster.folder)]
        Service(cluster.folder / "relay").start(command, None)


def start_members(cluster: Cluster) -> None:
    """A new shard is led by the member that starts first."""
    for node in cluster.local_nodes():
        if not node.patronis().processes():
            node.link_programs(None)
    members = [member for node in cluster.local_nodes() for member in node.members()]
    for member in members:
        if member.data.exists() or member == Shard(cluster, member.shard).preferred():
            member.start()
    for member in members:
        if not member.data.exists():
            retry(partial(primary, Shard(cluster, member.shard)), START_SECONDS)
        member.start()


def down(cluster: Cluster) -> None:
    edges.stop(cluster)
    for node in cluster.local_nodes():
        node.patronis().kill()
        node.etcd.kill()
        if cluster.settings.disk_mb and node.disk.is_mount():
            subprocess.run(["umount", node.disk], check=True)
    Service(cluster.folder / "relay").kill()
    if os.getpid() not in (watch := Service(cluster.folder / "watch")).processes():
        watch.kill()


def switch_over(candidate: Member) -> None:
    """Returns at once, whereas Patroni's REST API waits for the outcome."""
    leader = primary(Shard(candidate.node.cluster, candidate.shard))
    request = json.dumps({"leader": leader.node.name, "member": candidate.node.name})
    candidate.node.change_etcd("put", key=f"/service/{candidate.own('larkwire')}/failover", value=request)


def primary(shard: Shard) -> Member:
    # A deposed primary can take a moment to notice. Its successor has a later timeline.
    statuses = [(member, member.status()) for member in shard.members()]
    found = [(status.get("timeline", 0), member) for member, status in statuses if status.get("role") == "primary"]
    if not found:
        raise ClusterError(f"shard {shard.index} has no primary; the logs are in {shard.cluster.folder}")
    return max(found, key=lambda pair: pair[0])[1]


def synchronous(shard: Shard) -> list[Member]:
    """The standbys that Patroni has recorded as voters."""
    if voters := [member for member in shard.members() if member.status("quorum")]:
        return voters
    raise ClusterError(f"shard {shard.index} has no synchronous standby; the logs are in {shard.cluster.folder}")


def check_health(cluster: Cluster) -> None:
    for shard in cluster.shards():
        leader = primary(shard)
        replicas = leader.status().get("replication", [])
        streaming = {row["application_name"] for row in replicas if row["sync_state"] == "quorum"}
        voters = [member for member in synchronous(shard) if member.node.name in streaming]
        if len(ready := [member.node.name for member in voters if member.sql(CAUGHT_UP) == "t"]) != 2:
            raise ClusterError(f"of shard {shard.index}, only {ready} have caught up; the logs are in {cluster.folder}")
        if leader.sql("SELECT current_setting('larkwire.on_trial', true)") == "on":
            raise ClusterError(f"the primary of shard {shard.index} is on trial; the logs are in {cluster.folder}")
        if leader.sql("SHOW default_transaction_read_only") != "off":
            raise ClusterError(f"the primary of shard {shard.index} is read-only; the logs are in {cluster.folder}")
        if cluster.settings.shards > 1 and leader != shard.preferred():
            raise ClusterError(f"{shard.preferred().node.name} has yet to take shard {shard.index} back")


def create_database(shard: Shard) -> None:
    primary(shard).sql(f"""
        SELECT $$CREATE ROLE larkwire LOGIN PASSWORD '{shard.cluster.settings.password}'$$
        WHERE to_regrole('larkwire') IS NULL \\gexec
        SELECT 'CREATE DATABASE larkwire OWNER larkwire'
        WHERE NOT EXISTS (SELECT FROM pg_database WHERE datname = 'larkwire') \\gexec
    """)
    # A login at a standby that lacks them is an error, and no reason to wait.
    for member in shard.members():
        if not member.sql("SELECT true FROM pg_database WHERE datname = 'larkwire'"):
            raise ClusterError(f"{member.node.name} has yet to replay the ledger's database")
