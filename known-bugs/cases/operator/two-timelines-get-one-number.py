#!/usr/bin/env python3
"""In a rolling upgrade from 0.2.0, only node 1 is upgraded. The primary, node 0, hangs. Node 1 wins, node 2 hangs too, and
node 1 is promoted to timeline 2. It is killed before its Patroni has told etcd, a moment that a slow `pg_ctl` prolongs.
Node 0 goes on, and later hands the lead to node 2, which begins another timeline 2 and confirms payments.
Node 1 returns, and the primary is killed and restarted. No disk is lost or old, so the next primary must have them.
Node 1 leads instead, with none of them. Nobody can follow it, so the shard stops.

--control: node 1 is killed just before its promotion. Needs $CHECKOUT, and Patroni as `cluster` does."""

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


def case():
    DIR.chmod(0o755), OLD.mkdir()
    tar = subprocess.check_output(["git", "-C", CHECKOUT, "archive", "c16994b:crates/ledger/cluster"])
    subprocess.run(["tar", "-xC", OLD], input=tar, check=True)
    url = cluster("up", "--shards=1", "--direct", "--release", OLD, f"--owner={os.getpid()}")
    atexit.register(cluster, "down")
    need(cluster("primary") == "0", "node 0 does not lead")
    cluster("upgrade", 1), cluster("healthy", "--wait", 90)
    set_priority(0, 3), set_priority(1, 2), time.sleep(3)  # So that node 1 wins the race for the key.
    edge = Edge(Backend(), [url])

    def pays():
        until(lambda: edge.pay(key()).status == 201, 60, "a payment")

    pays()
    pg_ctl = FOLDER / "node1/bin/pg_ctl"
    program = SLOW_PG_CTL.format(real=pg_ctl.resolve(), go=GO)
    pg_ctl.unlink(), pg_ctl.write_text(program), pg_ctl.chmod(0o755)
    after(lambda: cluster("pause", 0), 1, "larkwire-guard: leading")
    cluster("pause", 2)
    if not CONTROL:
        after(GO.touch, 1, "taking no commit until")
    cluster("kill", 1), cluster("forget", "leader")  # Its lease would run out in 20 s.
    after(lambda: cluster("resume", 0), 0, "I am (node0), the leader with the lock")
    after(lambda: cluster("resume", 2), 0, "quorum to 0 of 1 (node2)")
    set_priority(0, 1), pays()
    time.sleep(3)
    after(lambda: cluster("switchover", 2), 2, "selected new timeline ID: 2")
    pays()
    confirmed = sum(edge.pay(key()).status == 201 for _ in range(20))
    need(confirmed, "no payment was confirmed")
    before = settled(url)
    after(lambda: cluster("start", 1), 1, "ready to accept read-only")
    time.sleep(8), cluster("kill", 2), cluster("start", 2)
    until(lambda: settled(url), 60, "a primary")
    say(f"{confirmed} more payments were confirmed, and node 2 had {before} rows.")
    say(f"Node {cluster('primary')} now leads, with {(now := settled(url))}.")
    return now < before


main(case)
