#!/usr/bin/env python3
"""The guard empties the former primary's disk while that is one of only two that hold confirmed payments.

T's WAL stream is stalled, so commits are on A and S. A crashes and restarts with its disk. S is promoted, and is on trial. A is
rewound from it. S dies in that rewind and returns with an empty disk: the only disk that the script touches.

--control starts A only after S has died, so that there is no rewind. The faults are the same.
"""

import time
from pathlib import Path

from kit import *
from rig import CONTROL, main, replace_relay, retry_all, say


def written(rig, index):
    for pid in of_node(rig, index, "pg_rewind "):
        try:
            if int(Path(f"/proc/{pid}/io").read_text().split()[3]) > 1 << 20:
                return True
        except OSError:
            pass


def scenario(rig):
    rig.start_cluster()
    a = int(rig.command("primary"))
    s, t = [index for index in range(3) if index != a]
    state = set()

    def is_held(node, port, first):
        if b"user\0replicator\0" not in first:
            return False
        name = next((index for index in (s, t) if f"application_name\0node{index}".encode() in first), None)
        if name is not None and node.index == a and "dead" in state:
            raise OSError
        return name == t and "lag" in state or name == s and node.index == a and "tail" in state

    replace_relay(rig, is_held)
    edge, load = loaded(rig)
    state.add("lag")
    time.sleep(3)
    state.add("tail")  # What is on the wire when a machine dies is lost.
    time.sleep(0.3)
    rig.nodes[a].patronis().kill()
    state.add("dead")
    load.running = False
    edge.stop(9)
    load.stop()
    say(f"node{a}, the primary, is killed; {len(load.confirmed)} payments are confirmed, and node{t} lags")
    wait_for("the promotion", lambda: member(rig, s).status().get("role") == "primary", 60)
    say(f"node{s} is promoted; record {rig.etcd('larkwire')}")
    state.difference_update({"dead", "tail"})
    if not CONTROL:
        rig.command("start", a)
        wait_for("the rewind", lambda: written(rig, a), 60, 0.002)
    rig.nodes[s].patronis().kill()
    rig.command("wipe", s)
    say(f"node{s} is killed, and its disk is lost")
    time.sleep(2)
    say(f"node{a} has {len(list(member(rig, a).data.glob('*')))} entries in its data folder")
    state.discard("lag")
    for index in (a, s):
        rig.command("start", index)
    is_open = lambda it: it.status().get("role") == "primary" and it.status().get("replication")
    if not wait_for(None, lambda: any(is_open(member(rig, index)) for index in range(3)), 70, 0.5):
        say("the shard waits, and nothing is answered wrongly")
        logs(rig)
        return False
    for index in range(3):
        rig.show_log(index, "guard: leading", "guard: copying")
    edge.start()
    return retry_all(rig, edge, load.confirmed)


main(scenario)
