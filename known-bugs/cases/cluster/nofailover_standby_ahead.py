#!/usr/bin/env python3
"""One standby has Patroni's tag `nofailover`, so no commit waits for it. The other is a moment behind it (the last 0.3 s of WAL
is still on the wire) when the primary dies. That one has every confirmed commit. --control sets no tag."""

import json
import os
import signal
import time

from kit import *
from rig import CONTROL, main, replace_relay, retry_all, say


def scenario(rig):
    rig.start_cluster()
    primary = int(rig.command("primary"))
    far, tagged = [index for index in range(3) if index != primary]
    state = []

    def is_held(node, port, first):
        if state and node.index == primary and b"user\0replicator\0" in first and f"node{far}".encode() in first:
            if "dead" in state:
                raise OSError
            return True

    replace_relay(rig, is_held)
    if not CONTROL:
        path = member(rig, tagged).conf / "2-node.yml"
        settings = json.loads(path.read_text())
        settings["tags"] = {"nofailover": True}
        path.write_text(json.dumps(settings))
        for pid in of_node(rig, tagged, "bin/patroni "):
            os.kill(pid, signal.SIGHUP)
        wait_for("the tag", lambda: f"node{tagged}" not in rig.etcd("sync"), 20)
    edge, load = loaded(rig)
    say("commits wait for", member(rig, primary).sql("SHOW synchronous_standby_names"))
    state.append("slow")
    time.sleep(0.3)
    rig.nodes[primary].patronis().kill()
    state.append("dead")
    ok = resumes(rig, load, f"node{primary}, the primary, is killed", 60)
    logs(rig)
    if ok:
        load.stop()
        return retry_all(rig, edge, load.confirmed)
    return True


main(scenario)
