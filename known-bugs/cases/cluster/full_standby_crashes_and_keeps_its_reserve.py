#!/usr/bin/env python3
"""A primary that loses power for 8 s returns with its disk. Payments then resume, though one standby's disk is full.

It is F988's case, but payments go on until that standby fails to write. In the control the power fails at once.
"""

import time

from machines import CONTROL, Payers, Site, main, need, say, until


def shows():
    site = Site(disk_mb=300, preferences=False).up()
    payers = Payers(site, callers=4, pause=0.02)
    primary, standby, _ = site.machines
    standby.fill()
    if not CONTROL:
        # PostgreSQL gives a few pages back now and then.
        need(until(lambda: standby.fill() or "could not extend file" in standby.patroni.text(), 60), "a failed write")
        time.sleep(5)
    say("before the power cut:", site.state())
    primary.power_off()
    time.sleep(8)
    primary.power_on()
    returned = time.monotonic()
    flows = until(lambda: payers.flows_since(returned), 60)
    reserve = {it.name: it.stat().st_size for it in standby.data.glob(".larkwire-*")}
    say("the key is with", site.key("leader"), site.state(), dict(payers.answers), reserve, site.folder)
    return not flows


main(shows)
