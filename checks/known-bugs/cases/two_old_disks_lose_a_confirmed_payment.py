#!/usr/bin/env python3
"""Right: "A ledger node becomes primary only if it is proved to hold every confirmed commit."

With one standby down, the other two nodes' disks are snapshotted, a payment is confirmed, and the power fails at once.
Both come back from those snapshots, and the edge's machine does not. --control keeps the standby's real disk.
"""

import os
import shutil

from rig import CONTROL, Edge, key, main, need, till
from rig.patroni import Site, say, sh, until


def shows():
    site, backend, name = Site().up(), till(), key()
    edge, (*holders, behind) = Edge(backend, ledger=site.urls()), site.machines
    need(until(lambda: edge.pay().status == 201, 30), "a first payment")
    behind.patroni.kill()
    need(until(lambda: edge.pay().status == 201, 60), "a payment with one standby")
    old = holders[: 1 if CONTROL else 2]
    for machine in old:  # The second pass is short, so the pause starts no election.
        sh(f"cp -aT {machine.data} {machine.data}.old || true")
    [machine.patroni.pause() for machine in holders]
    for machine in old:
        sh(f"cp -auT {machine.data} {machine.data}.old")
    [machine.patroni.resume() for machine in holders]
    paid = edge.pay(name)
    [machine.patroni.pause() for machine in holders]
    need(paid.status == 201, paid.text)
    edge.kill(), [machine.patroni.kill() for machine in holders]
    for machine in old:
        shutil.rmtree(machine.data)
        os.rename(f"{machine.data}.old", machine.data)
    [machine.patroni.start() for machine in site.machines]
    is_led = until(lambda: (primary := site.primary()) and primary.status().get("replication"), 90)
    say(site.state())
    if not is_led:
        need(not CONTROL, "an election")
        return False
    os.environ["LARKWIRE_WITNESS"] = os.path.abspath("another-machine")
    edge = Edge(backend, ledger=site.urls())
    until(lambda: edge.pay(name).status != 503, 30)
    say("the retry:", edge.pay(name).text)
    say("charges:", charges := sum(it.headers["idempotency-key"] == name for it in backend.seen))
    return charges > 1


main(shows)
