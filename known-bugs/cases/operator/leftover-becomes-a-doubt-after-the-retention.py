#!/usr/bin/env python3
"""F375's fix hides a killed retry's row only while the key's own row is there. That expires, and the leftover never does, so a
retention later the confirmed payment is listed as in doubt. --control retries with bare keys."""

from kit import *


def case():
    backend, shards, keys = Backend(), [DIR / "ledger.db"], [key() for _ in range(12)]
    edge = Edge(backend, shards, top='key_retention = "25s"')
    need(all(edge.pay(k).status == 201 for k in keys), "a payment failed")

    def retry(k):
        while edge.pay(k if CONTROL else f'"{k}"').status:
            pass

    for _ in range(8):
        threads = [threading.Thread(target=retry, args=[k]) for k in keys]
        [it.start() for it in threads], time.sleep(0.5), edge.stop(signal.SIGKILL), [it.join() for it in threads]
        edge.start()
    need(set(backend.runs.values()) == {1}, "a key ran again")
    listed = lambda: len(ledger(shards, "list", "--json", quiet=True).stdout.splitlines())
    time.sleep(8), say("within the retention:", listed(), "listed, gauge", edge.metric("larkwire_payments_in_doubt"))
    time.sleep(35), say("after it:", listed(), "listed, gauge", edge.metric("larkwire_payments_in_doubt"))
    ledger(shards, "list")
    return listed() > 0


main(case)
