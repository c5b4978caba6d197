#!/usr/bin/env python3
"""After `resolve --did-not-run` on a doubt that is older than the retention, the app's handle never runs and never learns why.

A doubt never expires, so one from Friday may be settled on Monday. key_retention is 5 s here. --control settles it at once.
"""

from kit import *


def case():
    backend, shards, k = Backend(), [DIR / "ledger.db"], key()
    edge = Edge(backend, shards, top='key_retention = "5s"')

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
                "--handle",
                "handle",
                "--timeout",
                "5",
                "-H",
                "authorization: Bearer demo",
                "-H",
                f"idempotency-key: {k}",
            ],
            check=False,
            capture_output=True,
            text=True,
            cwd=DIR,
            env=ENV,
        )
        say(f"larkwire request -> exit {done.returncode}:", (done.stdout + done.stderr).splitlines()[0])
        return done.returncode

    backend.loses.add(k)
    need(send() == 4 and backend.runs[k] == 0, "no doubt arose")
    time.sleep(0.3 if CONTROL else 10)
    ledger(shards, "resolve", k, "--did-not-run")
    return send() == 4


main(case)
