#!/usr/bin/env python3
"""A primary and one standby are down to 12 MB of free disk for a while. Once both have room again, both rejoin.

In the control only the primary is low.
"""

import os
import time

from machines import CONTROL, Payers, Site, main, say, until


def shows():
    site = Site(disk_mb=500, preferences=False).up()
    Payers(site, callers=4, pause=0.02)
    primary, standby, _ = site.machines
    low = [primary] if CONTROL else [standby, primary]
    for machine in low:
        with open(machine.disk / "filler", "wb") as filler:
            disk = os.statvfs(machine.disk)
            os.posix_fallocate(filler.fileno(), 0, disk.f_bavail * disk.f_frsize - (12 << 20))
        time.sleep(2)
    time.sleep(25)
    for machine in low:
        (machine.disk / "filler").unlink()
    is_whole = until(site.is_whole, 60, 1)
    say(
        site.state(),
        "failed starts:",
        primary.patroni.text().count("does not contain minimum recovery point"),
        site.folder,
    )
    return not is_whole


main(shows)
