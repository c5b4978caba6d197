#!/usr/bin/env python3
"""The disk of two SQLite shards moves to another machine, and a shard is joined there before an edge has opened them.
Every payment then gets 503. A mount namespace with other IDs plays the first machine.

--control lets an edge open the shards before the join.
"""

from kit import *


def case():
    (DIR / "machine").write_text(f"{uuid.uuid4().hex}\n"), (DIR / "boot").write_text(f"{uuid.uuid4()}\n")
    mounts = "mount --bind machine /etc/machine-id && mount --bind boot /proc/sys/kernel/random/boot_id"
    elsewhere = DIR / "elsewhere"
    elsewhere.write_text(f"""#!/bin/sh\nexec unshare -m sh -c '{mounts} && exec "$@"' sh {LARKWIRE} "$@"\n""")
    elsewhere.chmod(0o755)
    backend, shards = Backend(), [DIR / "s0.db", DIR / "s1.db"]
    edge = Edge(backend, shards, binary=elsewhere)
    need(all(edge.pay(key()).status == 201 for _ in range(20)), "a payment failed")
    edge.stop()
    edge.binary = LARKWIRE
    if CONTROL:
        edge.start(), time.sleep(6), edge.stop()
    shards.append(DIR / "s2.db")
    ledger(shards, "join")
    edge.write(backend, shards), edge.start(wait=False), time.sleep(6)
    answers = collections.Counter(edge.pay(key()).text for _ in range(20))
    say("new payments:", dict(answers))
    return answers["201"] < 20


main(case)
