#!/usr/bin/env python3
"""A crashed former primary acknowledges WAL that it does not hold, and its successor's commits stop waiting for any standby.

The primary dies with a batch of responses that no standby has, and its edge dies with it. A standby is promoted. The former primary
returns while the third node is restarting. It is started as a standby before it is rewound, and reports the end of its own old WAL
as flushed. Until the new primary's WAL has passed that point, no commit waits. All three nodes are then healthy, with their own disks.
Later the new primary is cut off from its standbys, goes on confirming payments, and dies. They are lost, and run again.

--control leaves out the unreplicated batch.
--at-once restarts the former primary as its successor takes the key, and leaves the third node alone. That is a race.
--new-edge restarts the edge once the cluster is healthy. It sees that no commit waits, and takes no payment.
"""

import sys

from rig import *


def cut(rig, numbers):
    for n in numbers:
        rig.nodes[n].cut_mark.touch()


def heal(rig):
    for node in rig.nodes:
        node.cut_mark.unlink(missing_ok=True)


def lose(rig, number, edge):
    """Kills a node and its edge. What the relay was holding back from it is dropped, as a network would."""
    from processes import Service

    rig.nodes[number].patronis().kill()
    edge.stop(signal.SIGKILL)
    relay = Service(rig.cluster.folder / "relay")
    relay.kill()
    heal(rig)
    relay.start([sys.executable, "-B", str(rig.tools / "relay.py"), str(rig.cluster.folder)], None)


def scenario(rig):
    rig.start_cluster()
    end = lambda n: rig.nodes[n].members()[0].sql("SELECT pg_current_wal_flush_lsn()")
    others = lambda n: [other for other in range(3) if other != n]
    old = int(rig.command("primary"))
    edge = Edge(rig, rig.url)
    edge.pay_until_answered(new_key())

    if not CONTROL:
        # A short stall lets 60 responses gather into one batch. The pause only aims the cut at that batch.
        for _ in range(60):
            threading.Thread(
                target=edge.pay, args=(new_key(),), kwargs={"x_wait": 2, "x_size": 60000}, daemon=True
            ).start()
        wait_for("the backend", lambda: len(rig.backend.runs) == 61, 2)
        cut(rig, others(old))
        time.sleep(2.3)
        edge.process.send_signal(signal.SIGSTOP)
        heal(rig)
        time.sleep(0.4)
        cut(rig, others(old))
        edge.process.send_signal(signal.SIGCONT)
        time.sleep(1)
    say(f"node{old}, the primary, is killed with its edge; its WAL ends at", end(old))
    lose(rig, old, edge)
    edge.start()

    new = int(wait_for("an election", lambda: (name := rig.etcd("leader")) != f"node{old}" and name, 40, 0.02)[-1])
    names = lambda: rig.nodes[new].members()[0].sql("SHOW synchronous_standby_names")
    if "--at-once" not in sys.argv:
        edge.pay_until_answered(new_key())
        time.sleep(2)
        rig.nodes[3 - old - new].patronis().kill()
        wait_for("Patroni to drop the standby", lambda: "*" in names(), 30, 0.3)
    say(f"node{new} has the key, and node{old} is started again")
    rig.nodes[old].start()
    wait_for(
        "the former primary", lambda: "started streaming" in (rig.nodes[old].folder / "patroni.log").read_text(), 40
    )
    rig.nodes[3 - old - new].start()
    rig.command("healthy", "--wait", 90)
    rig.show_log(old, "started streaming", "running pg_rewind", "pg_rewind exit")
    if "--new-edge" in sys.argv:
        edge.stop(), edge.start()
    if not wait_for(None, lambda: edge.pay(new_key()).status == 200, 50, 0.5):
        say(
            "no payment in 50 s on a healthy cluster; the edge logs:",
            *[it for it in edge.log.read_text().splitlines() if "WARN" in it][-1:],
        )
        return True
    time.sleep(5)
    if int(rig.command("primary")) != new:
        raise CannotRun("the lead has moved; run it again")
    say(f"the cluster is healthy, node{new}'s WAL ends at {end(new)}, and its commits should wait for", names())

    cut(rig, others(new))
    time.sleep(0.2)
    load = Load(edge, threads=2)
    time.sleep(2)
    lose(rig, new, edge)
    load.stop()
    say(
        f"node{new} was cut off from both standbys for 2 s, confirmed {len(load.confirmed)} payments, and is killed with its edge"
    )
    edge.start()
    edge.pay_until_answered(new_key())
    return retry_all(rig, edge, load.confirmed)


main(scenario)
