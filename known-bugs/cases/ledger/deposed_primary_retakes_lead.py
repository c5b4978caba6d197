#!/usr/bin/env python3
"""A paused primary wakes, takes the vacant leader key with no guard, and its successor's confirmed commits are rewound.

The primary is paused and a standby is promoted. That one is cut off as soon as it has confirmed a payment. The old primary is
resumed once the successor's lease has run out, and then the cut heals. No disk is touched.

--control resumes the old primary before the successor's lease has run out. Nothing is lost then.
--kill kills and restarts the successor in place of the cut. The shard then stays down for good, with all three nodes up.
--keep-edge leaves the edge running. It then notices the loss, and retries get 412 in place of running again.
"""

import sys
import time

from rig import CONTROL, CannotRun, Edge, Load, main, new_key, retry_all, say, wait_for

KILL, KEEP_EDGE = "--kill" in sys.argv, "--keep-edge" in sys.argv


def scenario(rig):
    rig.start_cluster()
    old = int(rig.command("primary"))
    edge = Edge(rig, rig.url)
    load = Load(edge, threads=4)
    wait_for("payments", lambda: len(load.confirmed) > 50, 30)

    rig.nodes[old].patronis().pause()
    paused_at = time.monotonic()
    say(f"node{old}, the primary, is paused")
    new = int(wait_for("an election", lambda: (name := rig.etcd("leader")) != f"node{old}" and name, 40)[-1])
    say(f"node{new} has the key")
    wait_for("a payment on the new primary", lambda: load.since(paused_at), 40, 0.002)
    rig.nodes[new].patronis().kill() if KILL else rig.nodes[new].cut_mark.touch()
    say(f"node{new} is {'killed' if KILL else 'cut off'}")
    load.stop()
    say(len(load.since(paused_at)), f"payments were confirmed by node{new}; sync is {rig.etcd('sync')}")
    if rig.etcd("history") and not CONTROL:
        raise CannotRun("the fault came after Patroni had recorded the promotion; run it again")
    if not KEEP_EDGE:
        edge.stop()

    if not CONTROL:
        wait_for("the lease to run out", lambda: rig.etcd("leader") != f"node{new}", 40)
        time.sleep(3)
    say("the key is held by", rig.etcd("leader"))
    rig.command("resume", old)
    time.sleep(5)
    say(f"node{old} was resumed 5 s ago, and the key is held by", rig.etcd("leader"))
    rig.command("start" if KILL else "heal", new)
    say(f"node{new} is back")

    if not KEEP_EDGE:
        edge.start()
    resumed = wait_for(None, lambda: edge.pay(new_key()).status in (200, 412), 90, 0.5)
    for node in range(3):
        rig.show_log(
            node,
            "larkwire-guard: leading",
            "larkwire-guard: no",
            "servers diverged",
            "same timeline",
            "acquired session",
        )
    if not resumed:
        say("no payment in 90 s with all nodes up:", [node.members()[0].status().get("role") for node in rig.nodes])
        return True
    return retry_all(rig, edge, load.confirmed)


main(scenario)
