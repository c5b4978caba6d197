#!/usr/bin/env python3
"""The manual asks for two connections for each edge. While a replicated primary's disk hangs, each edge leaves another
session behind about twice a second, and ten edges fill a server that allows 60.

A preloaded library holds up the primary's `fdatasync`. The control stalls commits for as long, at the standby.
"""

import time
from pathlib import Path

import rig
from kits.fleet import Payers, Server, Till, start_edges

EDGES = 10
DISK = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    while (access("/dev/shm/hung", F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, file);
}
"""


def shows():
    rig.run("cc", "-shared", "-fPIC", "-o", "disk.so", "-xc", "-", input=DISK.encode())
    disk = {"LD_PRELOAD": str(rig.FOLDER / "disk.so")}
    server = Server("max_connections = 60", env=None if rig.CONTROL else disk)
    rig.ledger("init", store=server.url())
    Server(primary=server, env=disk if rig.CONTROL else None)
    payers = Payers(start_edges(EDGES, Till().url, server.url()))
    rig.need(all(it.status == 201 for it in payers.call(payers.many(EDGES, EDGES)).result()), "payments run")
    postmaster = (server.data / "postmaster.pid").read_text().split()[0]
    children = Path(f"/proc/{postmaster}/task/{postmaster}/children")
    others, most = len(children.read_text().split()) - EDGES, 0
    Path("/dev/shm/hung").touch()
    for _ in range(30):
        time.sleep(0.5)
        most = max(most, len(children.read_text().split()) - others)
    Path("/dev/shm/hung").unlink()
    refused = server.log.read_text().count("too many clients")
    rig.wait_until(lambda: payers.call(payers.pay(payers.edges[0])).result().status == 201, "payments resume")
    print(f"in a stall of 15 s, {EDGES} edges had up to {most} sessions, and the server refused {refused} logins")
    return refused > 0


rig.main(shows)
