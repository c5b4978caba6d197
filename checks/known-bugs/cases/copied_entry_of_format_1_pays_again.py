#!/usr/bin/env python3
"""Right: an outbox entry runs at most once.

The phone's backup has an unsent entry that 0.6.0 stored. The upgraded app sends it, and the backup is later restored.
--control takes the backup after the entry is sent.
"""

import shutil

from kits.recorded import outbox_send
from rig import CHECKOUT, CONTROL, HOSTS, Edge, certify, main, need, till


def shows():
    certify([*HOSTS, "api.larkspur.example"])
    edge = Edge(backend := till())
    shutil.copytree(CHECKOUT / "crates/cli/tests/stored/outbox-1", "outbox")
    if not CONTROL:
        shutil.copytree("outbox", "backup")
    outbox_send(edge, "--account", "Zoë")
    need(len(backend.seen) == 1, "the first send")
    if CONTROL:
        shutil.copytree("outbox", "backup")
    shutil.rmtree("outbox")
    shutil.copytree("backup", "outbox")
    outbox_send(edge, "--account", "Zoë")
    print("charges:", len(backend.seen))
    return len(backend.seen) > 1


main(shows)
