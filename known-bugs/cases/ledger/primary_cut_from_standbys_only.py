#!/usr/bin/env python3
"""A primary that has lost both standbys but still reaches etcd keeps the lead, and when it then dies nobody can take over.

A proxy in place of the cluster's relay holds back everything between the other two nodes and the primary's PostgreSQL and REST
API. Edges and etcd still reach it. After 50 s the primary is killed for good, and later `larkwire.force` is tried on both standbys.

--control cuts the primary off from etcd as well. Payments then resume within seconds.
"""

import time

from rig import CONTROL, Edge, Load, main, replace_relay, say, wait_for


def scenario(rig):
    rig.start_cluster()
    import nodes

    cut = set()

    def is_held(node, port, first):
        is_peer = port == nodes.REST or b"user\0replicator\0" in first or b"user\0postgres\0" in first
        return node.index in cut and (is_peer or CONTROL and port == nodes.ETCD)

    replace_relay(rig, is_held)
    primary = int(rig.command("primary"))
    standbys = [index for index in range(3) if index != primary]
    load = Load(Edge(rig, rig.url), pause=0.1)
    wait_for("payments", lambda: len(load.confirmed) > 10, 30)

    def resumes(what, seconds):
        start = time.monotonic()
        resumed = wait_for(None, lambda: load.since(start), seconds)
        outcome = (
            f"payments resumed after {time.monotonic() - start:.0f} s" if resumed else f"no payment in {seconds} s"
        )
        say(f"{what}: {outcome}; key {rig.etcd('leader')}; sync {rig.etcd('sync')}")
        return resumed

    cut.add(primary)
    time.sleep(0.2)
    is_stuck = not resumes(f"node{primary}, the primary, is cut off from both standbys", 50)
    if is_stuck:
        rig.command("kill", primary)
        if not resumes("it is killed for good", 50):
            for index in standbys:
                (rig.nodes[index].members()[0].data / "larkwire.force").touch()
            resumes("larkwire.force is created on both standbys", 20)
    for node in range(3):
        rig.show_log(node, "larkwire-guard: ", "acquired session lock", "quorum to 0")
    return is_stuck


main(scenario)
