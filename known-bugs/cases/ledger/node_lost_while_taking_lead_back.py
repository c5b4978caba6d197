#!/usr/bin/env python3
"""One node that is lost while it takes its lead back stops its shard until it returns, though the other two hold everything.

Node 0 is killed and started again. About 10 s after it has caught up, its hook asks for a switchover, which restarts the healthy
primary. Node 0 is killed again at that moment, and stays down.

--third loses the node that takes no part instead: it is cut off 7 s after node 0 has caught up, before the switchover.
--control kills node 0 for the second time 10 s after the switchover. Payments then resume within seconds.
"""

import sys
import time

from rig import CONTROL, Edge, main, say, wait_for


def scenario(rig):
    rig.start_cluster(2)
    edge = Edge(rig, rig.url)
    keys = (f"the-apps-own-key-{number:06}" for number in range(10**6))
    shard_is_up = lambda: all(edge.pay(next(keys)).status == 200 for _ in range(20))
    wait_for("payments", shard_is_up, 30)

    rig.command("kill", 0)
    wait_for("the failover", shard_is_up, 60, 0.5)
    interim = rig.etcd("leader")
    say(f"node0 was killed, and {interim} leads shard 0")
    rig.command("start", 0)
    if "--third" in sys.argv:
        mark, third = rig.nodes[0].members()[0].data / "larkwire.caught-up", 3 - int(interim[-1])
        started = time.time()
        wait_for("node0 to catch up", lambda: mark.exists() and mark.stat().st_mtime > started, 60)
        time.sleep(7)
        rig.nodes[third].cut_mark.touch()
        say(f"node{third} is cut off")
    wait_for("the switchover", lambda: rig.etcd("leader") != interim, 90, 0.02)
    say(f"node0 is back, and {interim} has stepped down for it")
    if CONTROL:
        rig.command("healthy", "--wait", 60)
        time.sleep(10)
    if "--third" not in sys.argv:
        rig.nodes[0].patronis().kill()
        say("node0 is killed again")
    lost_at = time.monotonic()
    resumed = wait_for(None, shard_is_up, 100, 0.5)
    say(f"payments {'resumed after' if resumed else 'have not resumed in'} {time.monotonic() - lost_at:.0f} s")
    say("key:", rig.etcd("leader"), "sync:", rig.etcd("sync"))
    for node in range(3):
        rig.show_log(node, "larkwire-guard: leading", "larkwire-guard: no", "larkwire-guard: taking")
    return time.monotonic() - lost_at > 45


main(scenario)
