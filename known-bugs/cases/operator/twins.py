"""A Patroni shard in an upgrade from 0.2.0, in which node 1 is promoted unheard. Needs $CHECKOUT, and Patroni as `cluster` does."""

from kit import *

CHECKOUT = pathlib.Path(os.environ["CHECKOUT"])
TOOLS, FOLDER, OLD, GO = CHECKOUT / "crates/ledger/cluster", DIR / "c", DIR / "release", DIR / "go"
SLOW_PG_CTL = """#!/bin/sh
[ "$1" = promote ] || exec {real} "$@"
until [ -e {go} ]; do sleep 0.05; done
{real} "$@" && sleep 600
"""


def cluster(*words):
    command = [TOOLS / "cluster", FOLDER, *map(str, words)]
    return subprocess.run(command, text=True, capture_output=True, env=ENV, timeout=200, check=False).stdout.strip()


def log(node):
    return (FOLDER / f"node{node}/patroni.log").read_text()


def after(action, node, line):
    seen = len(log(node))
    action()
    until(lambda: line in log(node)[seen:], 60, f"node {node} to log '{line}'")
    say(f"node {node}: {line}")


def set_priority(node, priority):
    (FOLDER / f"node{node}/conf/3.yml").write_text(f"tags: {{failover_priority: {priority}}}")
    host = json.loads((FOLDER / "cluster.json").read_text())["hosts"][node]
    patroni = http.client.HTTPConnection(host, 18008, timeout=30)
    patroni.request("POST", "/reload")
    need(patroni.getresponse().status == 202, "Patroni did not reload")


def settled(url):
    """The rows of finished payments on the primary, or 0 if there is none."""
    command = ["psql", "-XAtc", "SELECT count(*) FROM larkwire.settled", f"{url}&target_session_attrs=primary"]
    return int(subprocess.run(command, text=True, capture_output=True, env=ENV, timeout=30, check=False).stdout or 0)


def up_on_0_2_0(is_direct=True):
    DIR.chmod(0o755), OLD.mkdir()
    tar = subprocess.check_output(["git", "-C", CHECKOUT, "archive", "c16994b:crates/ledger/cluster"])
    subprocess.run(["tar", "-xC", OLD], input=tar, check=True)
    url = cluster("up", "--shards=1", *["--direct"] * is_direct, "--release", OLD, f"--owner={os.getpid()}")
    atexit.register(cluster, "down")
    need(cluster("primary") == "0", "node 0 does not lead")
    return url


def slow_the_promotion():
    """Node 1 is then promoted only once GO exists, and its Patroni never gets to tell etcd."""
    pg_ctl = FOLDER / "node1/bin/pg_ctl"
    program = SLOW_PG_CTL.format(real=pg_ctl.resolve(), go=GO)
    pg_ctl.unlink(), pg_ctl.write_text(program), pg_ctl.chmod(0o755)


def admin(node):
    settings = json.loads((FOLDER / "cluster.json").read_text())
    return f"postgres://postgres:{settings['password']}@{settings['hosts'][node]}:15432/postgres"


def switch_wal(node):
    subprocess.run(["psql", "-XAtc", "SELECT pg_switch_wal()", admin(node)], check=True, capture_output=True)
