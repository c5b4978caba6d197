#!/usr/bin/env python3
"""A gatherer that is paused while PostgreSQL sends it a large answer keeps its edges' rows locked, so they cannot do without it.

The gatherer reaches PostgreSQL over its Unix socket. Clients retry payments whose stored responses have 60 kB. The gatherer is paused
at random moments until one falls inside a batch. Edges should go to the primary after 5 s. They take no payment while the pause lasts.

--control pauses it between batches.
"""

import urllib.parse

from kit import *


def case():
    backend, server = Backend(), Postgres("pg")
    backend.pad = 60000
    edge = Edge(backend, [server.url])
    local = f"postgres://postgres@{urllib.parse.quote(str(server.home), safe='')}:{server.port}/postgres"
    gatherer = start(
        [LARKWIRE, "ledger", "gather", "--listen", f"127.0.0.1:{port()}"],
        DIR / "gatherer.log",
        env={"LARKWIRE_LEDGER": local},
    )
    keys = [key() for _ in range(40)]
    need(all(edge.pay(k).status == 201 for k in keys), "a first attempt failed")
    time.sleep(9)
    need(gatherer.poll() is None, (DIR / "gatherer.log").read_text())

    done = threading.Event()

    def retry(k):
        while not done.is_set():
            edge.pay(k)

    if not CONTROL:
        for k in keys:
            threading.Thread(target=retry, args=(k,), daemon=True).start()
    for tries in range(1, 400):
        time.sleep(random.uniform(0.02, 0.1))
        gatherer.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        if CONTROL or server.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'ClientWrite'") != "0":
            break
        gatherer.send_signal(signal.SIGCONT)
    else:
        raise CannotRun("no pause fell inside a batch")
    done.set()
    paused = time.monotonic()
    say(f"the gatherer is paused (try {tries})")
    while (answer := edge.pay(key())).status != 201 and time.monotonic() - paused < 60:
        time.sleep(0.2)
    waited = time.monotonic() - paused
    say(f"a new payment after {waited:.0f} s: {answer.text}; the edge logs: {edge.log.read_text().splitlines()[-1]}")
    return waited > 8


main(case)
