#!/usr/bin/env python3
"""A former primary that crashes inside `pg_rewind` never joins again.

The primary dies under load and is replaced. It returns, and is killed once pg_rewind has written 20 MB. It is started again.

--control kills it just after pg_rewind has ended.
--full-disk kills nothing more. Its disk (a small tmpfs, which needs root) fills during pg_rewind, and is freed. Its control leaves room.
"""

import re
import sys

from rig import *


def scenario(rig):
    full = "--full-disk" in sys.argv
    rig.start_cluster(1, *(["--disk-mb", 400] if full else []))
    old = int(rig.command("primary"))
    node, edge = rig.nodes[old], Edge(rig, rig.url)
    load, log = Load(edge, threads=4), node.folder / "patroni.log"
    wait_for("payments", lambda: len(load.confirmed) > 300, 30)
    # Its last WAL reaches no standby, so it has to be rewound.
    second = Edge(rig, rig.url)
    for other in rig.nodes:
        other.cut_mark.touch() if other.index != old else None
    time.sleep(1.5)
    second.stop(signal.SIGKILL)
    node.patronis().kill()
    from processes import Service

    relay = Service(rig.cluster.folder / "relay")
    relay.kill()
    for other in rig.nodes:
        other.cut_mark.unlink(missing_ok=True)
    relay.start([sys.executable, "-B", str(rig.tools / "relay.py"), str(rig.cluster.folder)], None)
    killed = time.monotonic()
    wait_for("a failover", lambda: len(load.since(killed)) > 300, 60)
    load.stop()
    if full:
        for _ in range(700):
            edge.pay(new_key(), x_size=60000)
        if not CONTROL:
            rig.command("fill", old)
            os.truncate(node.disk / "filler", (node.disk / "filler").stat().st_size - (5 << 20))
    rig.command("start", old)

    def rewinder():
        for pid in node.patronis().processes():
            with contextlib.suppress(OSError):
                if b"--source-server" in Path(f"/proc/{pid}/cmdline").read_bytes():
                    return pid

    def has_written(pid):
        try:
            return int(re.search(r"wchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1]) > 20 << 20
        except OSError:
            raise CannotRun("pg_rewind ended too soon") from None

    if CONTROL or full:
        wait_for("pg_rewind", lambda: "pg_rewind exit code=" in log.read_text(), 40, 0.01)
    else:
        wait_for("a rewind", lambda: "running pg_rewind" in log.read_text(), 40, 0.005)
        pid = wait_for("pg_rewind", rewinder, 10, 0.001)
        wait_for("its writes", lambda: has_written(pid), 20, 0.0005)
        os.kill(pid, signal.SIGSTOP)
    if full:
        rig.command("free", old)
        say(f"node{old}'s disk is freed")
    else:
        node.patronis().kill()
        say(f"node{old} is killed, and started again")
        rig.command("start", old)
    joined = rig.command("healthy", "--wait", 75, check=False) is not None
    lines = [
        line
        for line in log.read_text().splitlines()
        if re.search("pg_rewind: error|Failed to rewind|PANIC|FATAL: +req", line)
    ]
    print(*(f"        {line[:200]}" for line in lines[:4]), sep="\n")
    say(f"node{old} has {'' if joined else 'not '}rejoined; its state is", node.members()[0].status().get("state"))
    return not joined


main(scenario)
