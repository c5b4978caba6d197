#!/usr/bin/env python3
"""This release confirms 24 bare keys on a route with `backend_deduplicates`. An edge of 0.2.0 is killed while it gives 403 to their
retries in quotes, with a fresh token. This release forwards the next ones, and a backend that knows keys by their text charges again.

--control stops that edge gently.
"""

from plain import *


def case():
    backend, pg, keys = Backend(), Postgres("pg"), [key() for _ in range(24)]
    relay, route = Relay(pg.port), "backend_deduplicates = true"
    far = pg.url.replace(f":{pg.port}/", f":{relay.port}/")
    old = Edge(backend, [far], route=route, binary=os.environ["LARKWIRE_0_2_0"])
    new = Edge(backend, [pg.url], route=route)
    need(all(new.pay(it).status == 201 for it in keys), "a payment failed")

    def retry(edge, name):
        return edge.pay(f'"{name}"', headers={"authorization": "Bearer fresh"})

    def insist(name):
        while retry(old, name).status:
            pass

    relay.delay, threads = 0.05, [threading.Thread(target=insist, args=[it]) for it in keys]
    for it in threads:
        it.start(), time.sleep(0.03)
    old.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
    for it in threads:
        it.join()
    time.sleep(8)
    say("retries:", dict(collections.Counter(retry(new, it).text for it in keys)))
    say(twice := sum(backend.runs[it] > 1 for it in keys), "confirmed payments ran twice")
    return twice > 0


main(case)
