#!/usr/bin/env python3
"""While both standbys are down, a running pg_basebackup confirms commits, and one old disk then loses those payments.

Both standbys are killed, so Patroni sets synchronous_standby_names to `ANY 1 (*)`, which the backup's WAL stream matches.
The primary then returns with an old disk, and both standbys with their own.

--control runs no backup. No payment is confirmed while the standbys are down, and none is lost.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Edge, main, new_key, retry_all, say, wait_for


def scenario(rig):
    rig.start_cluster()
    import nodes

    primary = int(rig.command("primary"))
    member, standbys = rig.nodes[primary].members()[0], [index for index in range(3) if index != primary]
    edge = Edge(rig, rig.url)
    edge.pay_until_answered(new_key())
    rig.command("save", primary)
    before = [(0, key, edge.pay_until_answered(key).body) for key in (new_key() for _ in range(20))]
    if not CONTROL:
        # The rate stands in for a ledger of real size.
        address = f"postgres://replicator:{rig.cluster.settings.password}@{member.address(nodes.POSTGRES)}"
        command = [
            nodes.postgres_programs() / "pg_basebackup",
            "-d",
            address,
            "-D",
            rig.folder / "backup",
            "-cfast",
            "-r256k",
        ]
        backup = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)
        rig.cleanups.append(lambda: os.killpg(backup.pid, 9))
        time.sleep(2)
        say("a backup is under way")
    for index in standbys:
        rig.command("kill", index)
    time.sleep(4)
    say("both standbys are down; synchronous_standby_names is", member.sql("SHOW synchronous_standby_names"))
    say("streams:", member.sql("SELECT application_name, state, sync_state FROM pg_stat_replication").split())
    confirmed = []

    def pay(key):
        # The backup acknowledges every 3 s, so an answer takes a retry or two.
        if answer := wait_for(None, lambda: (it := edge.pay(key)).status == 200 and it, 20, 0.5):
            confirmed.append((0, key, answer.body))

    with ThreadPoolExecutor(10) as pool:
        list(pool.map(pay, [new_key() for _ in range(10)]))
    say(len(confirmed), "of 10 payments were confirmed with no standby")
    rig.command("kill", primary)
    edge.stop()
    rig.command("restore", primary)
    for index in range(3):
        rig.command("start", index)
    rig.command("healthy", "--wait", 120)
    say("the primary has returned with an old disk, and the standbys with their own")
    for node in range(3):
        rig.show_log(node, "larkwire-guard: leading")
    edge.start()
    return retry_all(rig, edge, before + confirmed)


main(scenario)
