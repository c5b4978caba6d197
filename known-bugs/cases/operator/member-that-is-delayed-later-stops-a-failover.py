#!/usr/bin/env python3
"""A fourth Patroni member joins, and is then given a delay of an hour. When the primary is lost, the election waits for it.

In the control it is tagged `nosync`.
"""

import atexit
import os
import pathlib
import subprocess
import sys
import time

import kit

TOOLS, FOLDER = pathlib.Path(os.environ["CHECKOUT"]) / "crates/ledger/cluster", kit.DIR / "cluster"
ADD = """
import dataclasses, pathlib, sys, nodes, signal, processes
old = nodes.Cluster.load(pathlib.Path(sys.argv[1]))
hosts = [*old.settings.hosts, old.settings.hosts[0][:-1] + '3']
new = nodes.Cluster(old.folder, dataclasses.replace(old.settings, hosts=hosts, local=[0, 1, 2, 3]))
new.save()
node = new.nodes()[3]
node.prepare()
(node.folder / 'conf/3-etcd.yml').write_text(f'etcd3: {{hosts: ["{hosts[0]}:{nodes.ETCD}"]}}\\ntags: {sys.argv[2]}')
node.start()

def until(query):
    def check():
        if not node.members()[0].sql(query):
            raise nodes.ClusterError(query)
    nodes.retry(check, 60)

until("SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
(node.folder / 'conf/4-delay.yml').write_text('postgresql: {recovery_conf: {recovery_min_apply_delay: 1h}}')
processes.send(node.members()[0].patroni.processes()[1:2], signal.SIGHUP)
until("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'RecoveryApplyDelay'")
"""


def cluster(*words):
    return subprocess.check_output([TOOLS / "cluster", FOLDER, *words], text=True, env=kit.ENV).strip()


def case():
    kit.DIR.chmod(0o755)
    url = cluster("up", "--shards=1", "--direct", f"--owner={os.getpid()}")
    atexit.register(cluster, "down")
    edge = kit.Edge(kit.Backend(), [url])
    tags = "{nosync: true}" if kit.CONTROL else "{}"
    subprocess.run([sys.executable, "-B", "-c", ADD, FOLDER, tags], cwd=TOOLS, check=True, env=kit.ENV)
    kit.until(lambda: edge.pay(kit.key()).status == 201, 30, "a payment")
    cluster("kill", cluster("primary"))
    deadline = time.monotonic() + 45
    while (answer := edge.pay(kit.key())).status != 201 and time.monotonic() < deadline:
        time.sleep(0.5)
    kit.say("after the primary's loss, a payment gets", answer.text)
    return answer.status != 201


kit.main(case)
