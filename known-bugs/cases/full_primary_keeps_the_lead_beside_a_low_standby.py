#!/usr/bin/env python3
"""Payments go on when the primary's disk is full, one standby has 38 MB free, and the other has plenty.

The shard has WAL files to reuse, as any that has run for a while. In the control that standby has 48 MB.
"""

import os
import time

from rig import CONTROL, main
from rig.patroni import Payers, Site, fetch, say, until


def shows():
    site = Site(disk_mb=330, preferences=False).up()
    primary, standby, third = site.machines
    for _ in range(5):
        primary.sql("SELECT pg_logical_emit_message(true, 'a', 'b'); SELECT pg_switch_wal()")
    for machine in site.machines * 2:
        machine.sql("CHECKPOINT")
        time.sleep(0.5)
    payers = Payers(site, callers=4)
    with open(standby.disk / "filler", "wb") as filler:
        disk = os.statvfs(standby.disk)
        os.posix_fallocate(filler.fileno(), 0, disk.f_bavail * disk.f_frsize - ((48 if CONTROL else 38) << 20))
    time.sleep(3)
    primary.fill()
    began = time.monotonic()
    time.sleep(58)
    say(f"longest gap {(gap := payers.longest_gap(began)):.1f} s", site.state(), dict(payers.answers))
    if gap > 45:
        asked = time.monotonic()
        fetch(f"http://{third.host}:8008/switchover", {"leader": primary.name, "candidate": third.name})
        say(
            "after a switchover, with no disk freed, payments flow:",
            until(lambda: payers.flows_since(asked), 35),
            site.state(),
        )
    return gap > 45


main(shows)
