#!/usr/bin/env python3
"""Edges that are upgraded while PostgreSQL vacuums `settled` add no trigger for proofs, so an expired own key runs again.

key_retention is 5 s. --control ends the vacuum before the upgrade.
"""

from kit import *


def case():
    need(RELEASED, "set LARKWIRE_RELEASED")
    backend, db, top, k = Backend(), Postgres("p"), 'key_retention = "5s"', key()
    edge = Edge(backend, [db.url], top=top, binary=RELEASED)
    for _ in range(100):
        edge.pay(key())
    # Throttled, so that it takes some seconds on a small table. On a day's keys it takes far longer.
    slow = [
        "-Xc",
        "SET vacuum_cost_delay = 100",
        "-c",
        "SET vacuum_cost_limit = 1",
        "-c",
        "SET vacuum_cost_page_hit = 10",
        "-c",
        "VACUUM larkwire.settled",
    ]
    vacuum = threading.Thread(target=db.client, args=("psql", *slow))
    vacuum.start()
    is_vacuumed = lambda: db.sql("SELECT count(*) FROM pg_stat_progress_vacuum") != "0"
    until(is_vacuumed, 10, "the vacuum")
    if CONTROL:
        vacuum.join()
    old, edge = edge, Edge(backend, [db.url], top=top)
    time.sleep(0.5)
    need(CONTROL or is_vacuumed(), "the vacuum ended too soon")
    old.stop()
    vacuum.join()
    say("the vacuum has ended")
    time.sleep(10)

    def send():
        done = subprocess.run(
            [
                LARKWIRE,
                "request",
                f"{edge.url}/pay",
                "--ca",
                "cert.pem",
                "-d",
                "amount=10",
                "--timeout",
                "5",
                "-H",
                "authorization: Bearer demo",
                "-H",
                f"idempotency-key: {k}",
            ],
            capture_output=True,
            text=True,
            cwd=DIR,
            env=ENV,
        )
        say(f"larkwire request -> exit {done.returncode}:", (done.stdout + done.stderr).splitlines()[0])

    send()
    need(backend.runs[k] == 1, "the payment did not run")
    time.sleep(12)
    send()
    say(
        "keep_proof triggers:",
        db.sql("SELECT count(*) FROM pg_trigger WHERE tgname = 'keep_proof'"),
        "| the edge's log:",
        edge.log.read_text().strip(),
    )
    return backend.runs[k] > 1


main(case)
