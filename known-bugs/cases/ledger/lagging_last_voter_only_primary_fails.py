#!/usr/bin/env python3
"""The same loss as lagging_last_voter.py, when only the primary's machine fails and both standbys stay up throughout.

The primary's network fails in stages, by a proxy in place of the cluster's relay. Its stream of WAL to one standby goes silent.
A second later its stream to the other is reset. A second or so after that it dies, and later it returns with its own disk.
Patroni's REST APIs answer 0.1 s late, as on a busy machine.

--control has the primary die without the reset.
--prompt leaves out that delay. The guard then hears of the standby that is ahead just in time, unless the machine is busy.
"""

import json
import sys
import time

from rig import CONTROL, Edge, Load, main, replace_relay, retry_all, say, wait_for


def scenario(rig):
    rig.start_cluster()
    import nodes

    silent, reset, seen = set(), set(), {}

    def is_held(node, port, first):
        if port == nodes.REST and "--prompt" not in sys.argv:
            return time.monotonic() < seen.setdefault(id(first), (time.monotonic() + 0.1, first))[0]
        is_stream = lambda links: any(
            node.index == one and b"application_name\0node%d\0" % other in first for one, other in links
        )
        if is_stream(reset):
            raise ConnectionResetError
        return is_stream(silent)

    replace_relay(rig, is_held)
    primary = int(rig.command("primary"))
    behind, ahead = (index for index in range(3) if index != primary)
    edge = Edge(rig, rig.url)
    load = Load(edge)
    wait_for("payments", lambda: len(load.confirmed) > 50, 30)

    silent.add((primary, behind))
    silent_at = time.monotonic()
    say(f"node{primary} leads; its stream to node{behind} goes silent")
    time.sleep(1)
    if not CONTROL:
        reset.add((primary, ahead))
        say(f"its stream to node{ahead} is reset")
        wait_for(None, lambda: json.loads(rig.etcd("sync"))["sync_standby"] == f"node{behind}", 3)
    rig.nodes[primary].patronis().kill()
    say(f"node{primary} dies;", rig.etcd("sync"))
    load.stop()
    say(len(load.since(silent_at)), "payments were confirmed in that time")
    edge.stop()

    leader = lambda: [
        index for index in (behind, ahead) if rig.nodes[index].members()[0].status().get("role") == "primary"
    ]
    say("the new primary:", wait_for(None, leader, 50, 0.5))
    silent.clear()
    reset.clear()
    rig.command("start", primary)
    rig.command("healthy", "--wait", 120)
    say(f"node{primary} is back with its own disk, and the cluster is healthy")
    for node in range(3):
        rig.show_log(node, "larkwire-guard: leading", "larkwire-guard: no", "servers diverged")
    edge.start()
    return retry_all(rig, edge, load.confirmed)


main(scenario)
