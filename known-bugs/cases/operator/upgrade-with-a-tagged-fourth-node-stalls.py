#!/usr/bin/env python3
"""A shard of 0.2.0 has a fourth member that replays an hour late, tagged `nosync` and `nofailover`.
It is upgraded with that member running, one machine at a time, standbys first. Once the primary is restarted, no election ends.

--control: the fourth member has no delay.  --cascade: it has `replicatefrom` in place of the delay.
--stay: nothing is upgraded, and 0.2.0's primary is only restarted.  --kill: the primary is killed, not upgraded.
--way-out: then stops the fourth member. Needs $CHECKOUT, and Patroni as `cluster` does."""

from kit import *

CHECKOUT = pathlib.Path(os.environ["CHECKOUT"])
TOOLS, FOLDER, OLD = CHECKOUT / "crates/ledger/cluster", DIR / "c", DIR / "release"
LOAD = "import dataclasses, pathlib, sys, nodes\nold = nodes.Cluster.load(pathlib.Path(sys.argv[1]))\n"
ADD = """
hosts = [*old.settings.hosts, old.settings.hosts[0][:-1] + '3']
new = nodes.Cluster(old.folder, dataclasses.replace(old.settings, hosts=hosts, local=[0, 1, 2, 3]))
new.save()
node = new.nodes()[3]
node.folder.mkdir()
node.earlier_release.symlink_to(old.folder.parent / 'release')
node.prepare()
(node.folder / 'conf/3-etcd.yml').write_text(f'etcd3: {{hosts: ["{hosts[0]}:{nodes.ETCD}"]}}')
(node.folder / 'conf/4-test.yml').write_text(sys.argv[2])
node.start()
"""
RESTART = """
node = old.nodes()[0]
node.members()[0].patroni.terminate()
nodes.retry(node.check_stopped, 60)
node.start()
"""


def cluster(*words):
    return subprocess.check_output(
        [TOOLS / "cluster", FOLDER, *map(str, words)], text=True, env=ENV, timeout=200
    ).strip()


def script(text, *words):
    subprocess.run(
        [sys.executable, "-B", "-c", LOAD + text, FOLDER, *words], cwd=TOOLS, check=True, env=ENV, timeout=200
    )


def log(node):
    return (FOLDER / f"node{node}/patroni.log").read_text()


def case():
    DIR.chmod(0o755), OLD.mkdir()
    tar = subprocess.check_output(["git", "-C", CHECKOUT, "archive", "c16994b:crates/ledger/cluster"])
    subprocess.run(["tar", "-xC", OLD], input=tar, check=True)
    url = cluster("up", "--shards=1", "--direct", "--release", OLD, f"--owner={os.getpid()}")
    atexit.register(cluster, "down")
    edge = Edge(Backend(), [url])
    need(cluster("primary") == "0", "node 0 does not lead")
    cascades = "--cascade" in sys.argv
    settings = "tags: {nosync: true, nofailover: true, failover_priority: 0%s}\n" % (
        ", replicatefrom: node1" * cascades
    )
    settings += "postgresql: {recovery_conf: {recovery_min_apply_delay: 1h}}" * (not CONTROL and not cascades)
    script(ADD, settings)
    until(lambda: "ready to accept read-only" in log(3), 90, "the fourth node")
    until(lambda: edge.pay(key()).status == 201, 30, "a payment")
    time.sleep(5)
    if "--stay" in sys.argv:
        cluster("kill", 0) if "--kill" in sys.argv else script(RESTART)
    else:
        for node in (3, 2, 1):
            script(f"old.nodes()[{node}].upgrade()")
            time.sleep(8), cluster("healthy", "--wait", 90)
            say(f"node {node} is upgraded, and a payment gets", edge.pay(key()).text)
        cluster("kill" if "--kill" in sys.argv else "upgrade", 0)
    began = time.monotonic()
    while (answer := edge.pay(key())).status != 201 and time.monotonic() - began < 75:
        time.sleep(0.5)
    say(f"{time.monotonic() - began:.0f} s after the primary's turn, a payment gets", answer.text)
    for node in range(4):
        print(
            f"node {node}:",
            *[it[:260] for it in log(node).splitlines() if "larkwire-guard: " in it and "trying again" not in it][-3:],
            sep="\n    ",
        )
    if answer.status != 201 and "--way-out" in sys.argv:
        script("old.nodes()[3].members()[0].patroni.terminate()")
        until(lambda: edge.pay(key()).status == 201, 60, "a payment without the fourth node")
        say("payments resume once the fourth node's Patroni is stopped")
    return answer.status != 201


main(case)
