#!/usr/bin/env python3
"""Right: an outbox entry runs at most once.

The outbox is on an ext4 disk, of which a snapshot is taken while an entry waits. The entry is sent, and the disk is
rolled back, so the entry's file is the very same. --control takes the snapshot after the entry is sent.
"""

import contextlib
import ctypes
import os
import shutil

from kits.recorded import outbox_add, outbox_send
from rig import CONTROL, Edge, main, need, run, till


@contextlib.contextmanager
def mounted(image):
    run("mount", "-o", "loop", image, "outbox")
    try:
        yield
    finally:
        run("umount", "outbox")


def shows():
    need(ctypes.CDLL(None).unshare(0x20000) == 0, "a mount namespace")  # CLONE_NEWNS
    run("mount", "--make-rprivate", "/")
    edge = Edge(backend := till())
    os.mkdir("outbox")
    run("mkfs.ext4", "-q", "-I", 256, "disk", "8M")
    with mounted("disk"):
        outbox_add("https://api.test/trips/9/end")
    shutil.copyfile("disk", "snapshot")
    with mounted("disk"):
        need(outbox_send(edge).code == 0 and backend.seen, "the first send")
    if CONTROL:
        shutil.copyfile("disk", "snapshot")
    with mounted("snapshot"):
        outbox_send(edge)
    print("charges:", len(backend.seen))
    return len(backend.seen) > 1


main(shows)
