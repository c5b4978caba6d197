#!/usr/bin/env python3
"""A payment made just after a shard returns is dated by that shard's stale clock, expires at once, and its retry runs again.

Two plain PostgreSQL servers are the shards, and key_retention is 20 s. One is stopped for 35 s, and the edge is restarted
meanwhile. A third-party client pays as soon as the shard is back, and retries 4 s later.

--control leaves the edge running through the outage.
"""

import time

from rig import CONTROL, CannotRun, Edge, Server, main, new_key, say, wait_for


def scenario(rig):
    shards = [Server(rig, name) for name in ("shard0", "shard1")]
    edge = Edge(rig, " ".join(shard.url for shard in shards), 'key_retention = "20s"')
    edge.pay_until_answered(new_key())
    time.sleep(2)
    shards[1].run("pg_ctl", "stop", "-m", "fast")
    say("shard 1 is stopped")
    time.sleep(6)
    if not CONTROL:
        edge.stop()
        edge.start()
        say("the edge is restarted")
    time.sleep(29)
    waiting = [key for key in (new_key() for _ in range(40)) if edge.pay(key).status == 503]
    if not waiting:
        raise CannotRun("no key fell on shard 1")
    shards[1].start()
    say(f"shard 1 is started; {len(waiting)} payments have had 503 and are sent again")
    first = {
        key: wait_for("the shard", lambda: (it := edge.pay(key)).status == 200 and it, 20, 0.02)  # noqa: B023
        for key in waiting
    }
    paid_at = time.monotonic()
    time.sleep(4)
    again = {key: edge.pay(key) for key in waiting}
    twice = [key for key in waiting if rig.backend.runs[key] > 1]
    say(
        f"retried after {time.monotonic() - paid_at:.0f} s of a retention of 20 s: {len(twice)} of {len(waiting)} ran twice"
    )
    for key in (twice or waiting)[:2]:
        print("        first:", *first[key], "; retry:", *again[key])
    return twice


main(scenario)
