#!/usr/bin/env python3
"""A fourth machine is being added, as the first step of replacing one, and is still taking its copy when the primary is lost for
good. Both standbys are up and caught up. The copy is slowed (`max-rate`), as that of a large ledger is.
--control lets the copy finish first. --replace (no bug seen) retires a standby after that."""

import dataclasses
import json
import sys
import time

from kit import *
from rig import CONTROL, main, say


def scenario(rig):
    rig.start_cluster(1, "--direct")
    import nodes

    _, load = loaded(rig)
    primary, hosts = int(rig.command("primary")), rig.cluster.settings.hosts
    wider = dataclasses.replace(rig.cluster.settings, hosts=[*hosts, hosts[0].rpartition(".")[0] + ".13"])
    node = nodes.Node(nodes.Cluster(rig.cluster.folder, wider), 3)
    node.prepare()
    path = node.members()[0].conf / "2-node.yml"
    settings = json.loads(path.read_text())
    settings["etcd3"] = json.loads((member(rig, 0).conf / "2-node.yml").read_text())["etcd3"]
    finishes = CONTROL or "--replace" in sys.argv
    if not finishes:
        settings["postgresql"]["basebackup"] = {"checkpoint": "fast", "max-rate": "1M"}
    path.write_text(json.dumps(settings))
    rig.cleanups.append(node.patronis().kill)
    node.start()
    wait_for("the fourth member", lambda: rig.etcd("members/node3"), 30)
    if finishes:
        wait_for("its copy", lambda: "node3" in rig.etcd("sync"), 60)
    time.sleep(4)
    if "--replace" in sys.argv:
        rig.command("kill", (primary + 1) % 3)
        time.sleep(25)
    say("node3:", json.loads(rig.etcd("members/node3"))["state"], rig.etcd("larkwire"))
    rig.command("kill", primary)
    ok = wait_for(
        None, lambda: any(it.members()[0].status().get("role") == "primary" for it in [*rig.nodes, node]), 60, 0.5
    )
    say(
        "a node is promoted" if ok else "NOBODY IS PROMOTED in 60 s",
        "; key",
        rig.etcd("leader"),
        "; sync",
        rig.etcd("sync"),
    )
    if ok and rig.etcd("leader") != "node3":  # The edge's URL lacks node3.
        ok = resumes(rig, load, "then", 30)
    logs(rig)
    return not ok


main(scenario)
