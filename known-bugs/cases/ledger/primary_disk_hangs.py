#!/usr/bin/env python3
"""A primary whose disk stops answering keeps the lead for ever, though both standbys are healthy.

A preloaded library makes fsync and fdatasync block in one node's PostgreSQL, as they do when a volume hangs. It needs `cc`.

--control hangs a standby's disk in place of the primary's.
"""

import subprocess
import time

from rig import CONTROL, Edge, Load, main, say, wait_for

SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(MARK, F_OK) == 0) usleep(50000); }
int fsync(int file) { wait_for_disk(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { wait_for_disk(); return syscall(SYS_fdatasync, file); }
"""


def scenario(rig):
    rig.start_cluster()
    import nodes

    for node in rig.nodes:
        library = node.folder / "disk.so"
        compile = ["cc", "-shared", "-fPIC", f'-DMARK="{node.folder}/hung"', "-xc", "-", "-o", library]
        subprocess.run(compile, input=SOURCE, text=True, check=True)
        node.patronis().kill()
        wrapper = node.folder / "bin/postgres"
        wrapper.unlink()
        wrapper.write_text(f'#!/bin/sh\nLD_PRELOAD={library} exec {nodes.postgres_programs()}/postgres "$@"\n')
        wrapper.chmod(0o755)
    for node in rig.nodes:
        node.members()[0].start()
    rig.command("healthy", "--wait", 90)
    victim = int(rig.command("synchronous" if CONTROL else "primary"))
    load = Load(Edge(rig, rig.url), pause=0.1)
    wait_for("payments", lambda: len(load.confirmed) > 10, 30)

    (rig.nodes[victim].folder / "hung").touch()
    time.sleep(0.2)
    hung_at = time.monotonic()
    say(f"node{victim}'s disk hangs; the key is held by", rig.etcd("leader"))
    resumed = wait_for(None, lambda: load.since(hung_at), 100)
    say(f"payments {'go on after' if resumed else 'have not resumed in'} {time.monotonic() - hung_at:.0f} s")
    say("key:", rig.etcd("leader"), "sync:", rig.etcd("sync"))
    return time.monotonic() - hung_at > 45


main(scenario)
