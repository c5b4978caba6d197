#!/usr/bin/env python3
"""A shard that is paying goes on, when its primary and one standby are down to 15 MB of free disk.

In the control the other standby is as low, so the guard moves nothing.
"""

import os
import time

from machines import CONTROL, Payers, Site, main, say


def shows():
    site = Site(disk_mb=300, preferences=False).up()
    payers = Payers(site)
    primary, standby, third = site.machines
    for machine in [third] * CONTROL + [standby, primary]:
        with open(machine.disk / "filler", "wb") as filler:
            disk = os.statvfs(machine.disk)
            os.posix_fallocate(filler.fileno(), 0, disk.f_bavail * disk.f_frsize - (15 << 20))
        time.sleep(2)
    began = time.monotonic()
    time.sleep(60)
    say(f"longest gap {(gap := payers.longest_gap(began)):.1f} s", site.state(), dict(payers.answers), site.folder)
    return gap > 45


main(shows)
