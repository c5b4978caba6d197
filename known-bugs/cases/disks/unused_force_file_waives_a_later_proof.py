#!/usr/bin/env python3
"""A `larkwire.force` that was not needed stays in the data folder, and waives the proof at a later election.

The primary is lost while a standby restarts, and the winner logs `no proof yet`. The operator creates the file as the manual says,
but the lost primary has just returned, and the election has ended with a proof. Nothing is lost, and all three nodes are healthy.
Later all three nodes stop. That node is the first to return, with an old disk, which any one node may have.

--control creates no file.
"""

from rig import *


def scenario(rig):
    rig.start_cluster()
    old = int(rig.command("primary"))
    edge = Edge(rig, rig.url)
    edge.pay_until_answered(new_key())
    restarted = (old + 1) % 3
    rig.nodes[restarted].patronis().pause()
    rig.nodes[old].patronis().kill()
    rig.nodes[restarted].patronis().kill()
    rig.command("start", restarted)
    waits = lambda: [
        n
        for n in range(3)
        if n != old
        and "no proof yet" in (rig.nodes[n].folder / "patroni.log").read_text()
        and rig.etcd("leader") == f"node{n}"
    ]
    winner = wait_for("an election", waits, 60, 0.3)[0]
    time.sleep(2)
    say(f"node{winner} logs `no proof yet`")
    rig.command("start", old)
    edge.pay_until_answered(new_key())
    force = rig.nodes[winner].members()[0].data / "larkwire.force"
    if not CONTROL:
        force.touch()
        shutil.chown(force, *USER.values()) if USER else None
        say(f"node{old} has returned by itself, just before the operator creates larkwire.force on node{winner}")
    rig.command("healthy", "--wait", 60)
    if int(rig.command("primary")) != winner:
        raise CannotRun("another node won; run it again")
    say("the cluster is healthy; the file is", "still there" if force.exists() else "not there")

    rig.command("save", winner)
    load = Load(edge, threads=2)
    wait_for("payments", lambda: len(load.confirmed) >= 50, 30)
    load.stop()
    edge.stop()
    for node in rig.nodes:
        node.patronis().pause()
    for node in rig.nodes:
        node.patronis().kill()
    rig.command("restore", winner)
    rig.command("start", winner)
    say(f"all nodes are killed, and node{winner} returns with an old disk")
    time.sleep(10)
    for node in range(3):
        rig.command("start", node)
    say("the others return with their own")
    edge.start()
    resumed = wait_for(None, lambda: edge.pay(new_key()).status in (200, 412), 60, 0.5)
    for node in range(3):
        rig.show_log(node, "larkwire-guard: leading", "larkwire-guard: not leading", "rewinding from")
    if not resumed:
        say("no payment in 60 s with all nodes up:", [node.members()[0].status().get("role") for node in rig.nodes])
        return True
    return retry_all(rig, edge, load.confirmed)


main(scenario)
