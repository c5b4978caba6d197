#!/usr/bin/env python3
"""Payments that end in doubt race with their retries in quotes, at an edge that is killed. They are then listed twice.

It races. --control stops that edge gently.
"""

from plain import *


def case():
    backend, pg = Backend(), Postgres("pg")
    relay = Relay(pg.port)
    near, far = (Edge(backend, [pg.url.replace(f":{pg.port}/", f":{it.port}/")]) for it in (pg, relay))

    def race():
        retry = threading.Thread(target=far.pay, args=[f'"{(name := key())}"'])
        backend.drops.add(name), retry.start(), time.sleep(random.uniform(0.05, 0.35))
        near.pay(name), retry.join()

    for _ in range(2):
        relay.delay, races = 0.2, [threading.Thread(target=race) for _ in range(50)]
        for it in races:
            it.start(), time.sleep(0.02)
        far.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
        for it in races:
            it.join()
        relay.delay = 0
        far.start()
    time.sleep(8)
    lines = ledger([pg.url], "list", "--json", quiet=True).stdout.splitlines()
    listed = collections.Counter(json.loads(line)["key"].strip('"') for line in lines)
    need(listed, "no payment is in doubt")
    say(twice := sum(count > 1 for count in listed.values()), f"of {len(listed)} doubts are listed twice")
    return twice > 0


main(case)
