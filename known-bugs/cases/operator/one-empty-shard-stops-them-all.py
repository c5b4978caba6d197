#!/usr/bin/env python3
"""An edge that starts while a lost shard's server is back and empty uses neither of the two healthy shards.

--control leaves the lost shard down.
"""

from kit import *


def case():
    backend, servers = Backend(), [Postgres("a"), Postgres("b")]
    servers[0].sql("CREATE DATABASE second")
    shards = [servers[0].url, servers[0].url.rsplit("/", 1)[0] + "/second", servers[1].url]
    servers[1].backup()
    edge = Edge(backend, shards)
    until(
        lambda: ledger(shards, "shards", check=False, quiet=True).stdout.count(" of 1024 slots, 0 moving") == 3,
        20,
        "the shards",
    )
    time.sleep(2)
    keys = [key() for _ in range(30)]
    need(all(edge.pay(k).status == 201 for k in keys), "no payments")

    def look(when):
        replays = sum(edge.pay(k).verdict == "replayed" for k in keys)
        words = [LARKWIRE, "request", f"{edge.url}/pay", "--ca", "cert.pem", "-d", "a=1", "--keyed", "--timeout", "3"]
        paid = sum(
            subprocess.run(words, check=False, capture_output=True, cwd=DIR, env=ENV).stdout.startswith(b"charge")
            for _ in range(5)
        )
        say(
            f"{when}: {replays} of 30 replayed, {paid} of 5 new payments of Larkwire's client ran, shards up: {edge.metric('larkwire_ledger_shard_up')}"
        )
        return replays, paid

    servers[1].stop(signal.SIGQUIT), time.sleep(6)
    need(all(look("shard 2 is down")), "the healthy shards do not work")
    if not CONTROL:
        servers[1].restore()
    edge.stop(signal.SIGKILL), edge.start(wait=False), time.sleep(4)
    return look("later" if CONTROL else "its server is up with an empty database") == (0, 0)


main(case)
