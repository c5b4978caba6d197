#!/usr/bin/env python3
"""A standby that lags becomes the only voter, passes the promotion guard, and the others' intact disks are rewound to it.

One standby is cut off. For a second, commits are confirmed by the other. That one is killed, and Patroni drops it from the
voters. Then the primary is killed. The cut heals, and later both killed nodes return with their disks as they were.

--control kills the two nodes at the same moment. The guard then waits for them, and nothing is lost.
--keep-edge leaves the edge running. It then notices the loss, and retries get 412 in place of running again.
"""

import json
import sys
import time

from rig import CONTROL, Edge, Load, main, retry_all, say, wait_for


def scenario(rig):
    rig.start_cluster()
    primary = int(rig.command("primary"))
    behind, ahead = (index for index in range(3) if index != primary)
    edge = Edge(rig, rig.url)
    load = Load(edge)
    wait_for("payments", lambda: len(load.confirmed) > 50, 30)

    rig.nodes[behind].cut_mark.touch()
    cut_at = time.monotonic()
    say(f"node{primary} leads; node{behind} is cut off;", rig.etcd("sync"))
    time.sleep(1)
    rig.nodes[ahead].patronis().kill()
    say(f"node{ahead} is killed")
    if not CONTROL:
        wait_for(None, lambda: json.loads(rig.etcd("sync"))["sync_standby"] == f"node{behind}", 3)
    rig.nodes[primary].patronis().kill()
    say(f"node{primary} is killed;", rig.etcd("sync"))
    load.stop()
    say(len(load.since(cut_at)), "payments were confirmed during the cut")
    if "--keep-edge" not in sys.argv:
        edge.stop()

    # The relay holds bytes back, which a real partition drops. So the cut outlasts wal_receiver_timeout.
    time.sleep(max(0, cut_at + 9 - time.monotonic()))
    rig.command("heal", behind)
    say("the cut heals")
    leads = wait_for(None, lambda: rig.nodes[behind].members()[0].status().get("role") == "primary", 35, 0.5)
    say(f"node{behind}", "leads" if leads else "waits for the others")
    rig.command("start", ahead)
    rig.command("start", primary)
    rig.command("healthy", "--wait", 120)
    say("both are back with their own disks, and the cluster is healthy")
    for node in range(3):
        rig.show_log(node, "larkwire-guard: leading", "larkwire-guard: no", "servers diverged")

    if "--keep-edge" not in sys.argv:
        edge.start()
    return retry_all(rig, edge, load.confirmed)


main(scenario)
