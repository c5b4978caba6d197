#!/usr/bin/env python3
"""A node that crashes while it takes a fresh copy never joins again.

A standby returns with an empty disk, and is killed while Patroni copies the primary. It is then started with that disk.

--control kills it after the copy has ended.
"""

from rig import CONTROL, CannotRun, main, say, wait_for


def scenario(rig):
    rig.start_cluster()
    index = int(rig.command("synchronous"))
    node, data = rig.nodes[index], rig.nodes[index].members()[0].data
    for verb in ("kill", "wipe", "start"):
        rig.command(verb, index)
    wait_for("the copy", (data / "base").exists, 30, 0.002)
    if CONTROL:
        rig.command("healthy", "--wait", 60)
    node.patronis().kill()
    if not CONTROL and (data / "global/pg_control").exists():
        raise CannotRun("the copy had ended; run it again")
    say(f"node{index} is killed, and started again")
    rig.command("start", index)
    healthy = rig.command("healthy", "--wait", 60, check=False) is not None
    say("it has joined" if healthy else "it has not joined in 60 s", rig.etcd("sync"))
    print("       ", (node.folder / "patroni.log").read_text().splitlines()[-1])
    return not healthy


main(scenario)
