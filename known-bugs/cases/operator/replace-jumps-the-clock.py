#!/usr/bin/env python3
"""`ledger join --replace` can throw the whole ledger's clock forward, so that the healthy shards expire all their keys.

Two PostgreSQL shards, and key_retention = 20s so that it need not take a day. The empty spare store was set up 50 s
before shard 1 is lost, by starting an edge on it once to see that it works. So its clock is 50 s behind. (A new store on a
machine whose clock is behind is the same.) The operator runs `join --replace 1` and then restarts the edge with the new list.

--control sets up the spare only when it is needed.
--skew keeps the default retention, and takes a new server whose clock is 25 hours behind. It needs libfaketime.
"""

from kit import *

SKEW = "--skew" in sys.argv
RETENTION, AGE = (86400, 0) if SKEW else (20, 50)


def case():
    library = (
        glob.glob("/usr/lib/*/faketime/libfaketime.so.1") + glob.glob("/usr/lib*/faketime/libfaketime.so.1")
        if SKEW
        else []
    )
    need(library or not SKEW, "libfaketime is not installed")
    behind = {"LD_PRELOAD": library[0], "FAKETIME": "-25h"} if SKEW and not CONTROL else None
    backend, first, second, spare = Backend(), Postgres("shard0"), Postgres("shard1"), Postgres("spare", behind)
    top = "" if SKEW else f'key_retention = "{RETENTION}s"'
    edge = Edge(backend, [first.url, second.url], top=top)
    if not CONTROL and not SKEW:
        Edge(backend, [spare.url]).stop()
        say("an edge was started and stopped on the spare store, which holds no key")
    time.sleep(AGE)

    keys, paid_at = [key() for _ in range(20)], time.monotonic()
    need(all(edge.pay(name).status == 201 for name in keys), "a first attempt failed")
    count = lambda: int(first.sql("SELECT count(*) FROM larkwire.settled"))
    clock = lambda: int(first.sql("SELECT now - larkwire.wall() FROM larkwire.ledger")) / 1000
    held = count()
    say(f"20 payments ran. Shard 0 holds {held}, and its clock is {clock():+.0f} s from the machine's")

    second.stop(signal.SIGQUIT)
    say("shard 1 is lost for good")
    shards = [first.url, spare.url]
    ledger(shards, "join", "--replace", 1)
    time.sleep(5)
    edge.stop()
    edge.write(backend, shards, top=top)
    edge.start()
    time.sleep(3)
    say(f"Shard 0, which lost nothing, holds {count()}, and its clock is {clock():+.0f} s from the machine's")
    answers = collections.Counter(edge.pay(name).text for name in keys)
    age = time.monotonic() - paid_at
    need(age < RETENTION, "the machine is too slow")
    twice = [name for name in keys if backend.runs[name] > 1]
    say(f"retries {age:.0f} s after the first attempts: {dict(answers)}. {len(twice)} of 20 payments ran twice")
    return bool(twice) or answers["201 replayed"] < held


main(case)
