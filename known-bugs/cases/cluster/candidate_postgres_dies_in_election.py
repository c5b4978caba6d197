#!/usr/bin/env python3
"""The primary is killed, and the postmaster of the node that gets the key dies during its election. The former primary is
started again at once, so every machine is up with its disk. --control leaves the postmaster alone."""

import os
import signal

from kit import *
from rig import CONTROL, main, retry_all, say


def scenario(rig):
    rig.start_cluster()
    edge, load = loaded(rig)
    primary = int(rig.command("primary"))
    rig.command("kill", primary)
    winner = successor(rig, primary)
    wait_for("the hook", lambda: of_node(rig, winner, "larkwire-guard promote"), 15, 0.01)
    if not CONTROL:
        os.kill(postmaster(rig, winner), signal.SIGKILL)
    rig.command("start", primary)
    ok = resumes(rig, load, f"node{primary} killed and started again, node{winner} has the key", 70)
    say("its postmasters:", of_node(rig, winner, "postgres -D"))
    logs(rig)
    if ok:
        load.stop()
        return retry_all(rig, edge, load.confirmed)
    return True


main(scenario)
