#!/usr/bin/env python3
"""All shards of a SQLite ledger are moved to a bigger disk ("Copies of all the shards need no command"), and a shard is joined
there before an edge has opened them. Every payment then gets 503, as every old shard "is a copy".

--control lets an edge open the copies before the join.
"""

from kit import *


def case():
    backend, shards = Backend(), [DIR / "s0.db", DIR / "s1.db"]
    edge, keys = Edge(backend, shards), [key() for _ in range(20)]
    need(all(edge.pay(k).status == 201 for k in keys), "a payment failed")
    edge.stop()
    subprocess.run("mkdir new && cp -a s?.db* new/ && rm s?.db*", shell=True, cwd=DIR, check=True)
    shards = [DIR / "new" / it.name for it in shards]
    if CONTROL:
        edge.write(backend, shards), edge.start(), time.sleep(6), edge.stop()
    shards.append(DIR / "new/s2.db")
    ledger(shards, "join")
    edge.write(backend, shards), edge.start(wait=False), time.sleep(6)
    answers = collections.Counter(edge.pay(key()).text for _ in range(20))
    say("new payments:", dict(answers))
    ledger(shards, "spread", check=False)
    return answers["201"] < 20


main(case)
