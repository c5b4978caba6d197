#!/usr/bin/env python3
"""One standby's machine is down, with its etcd. A second etcd is down for 90 s, so Patroni restarts the primary as a standby.
Neither of the two live database nodes crashes. --control makes the outage 30 s."""

import time

from kit import *
from rig import CONTROL, main


def scenario(rig):
    rig.start_cluster(1, "--direct")
    _, load = loaded(rig)
    primary = int(rig.command("primary"))
    standby, down = [index for index in range(3) if index != primary]
    rig.command("kill", down)
    rig.nodes[down].etcd.kill()
    time.sleep(10)
    resumes(rig, load, f"node{down} is down", 30)
    rig.nodes[standby].etcd.kill()
    time.sleep(30 if CONTROL else 90)
    rig.nodes[standby].start_etcd()
    ok = resumes(rig, load, "etcd is back", 45)
    logs(rig)
    return not ok


main(scenario)
