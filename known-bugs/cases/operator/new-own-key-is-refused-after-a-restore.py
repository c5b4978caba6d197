#!/usr/bin/env python3
"""After `ledger identity --change`, a new payment under an app's own key ends as unknown. --control draws the key."""

from kit import *


def send(binary, edge, k):
    words = ["-H", f"idempotency-key: {k}"] if k else ["--keyed"]
    done = subprocess.run(
        [
            binary,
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
            *words,
        ],
        capture_output=True,
        text=True,
        cwd=DIR,
        env=ENV,
    )
    say(f"larkwire request -> exit {done.returncode}:", (done.stdout + done.stderr).splitlines()[0])
    return done.returncode


def case():
    shards = [DIR / "ledger.db"]
    edge = Edge(Backend(), shards)
    edge.stop()
    ledger(shards, "identity", "--change")
    edge.start()
    return send(LARKWIRE, edge, None if CONTROL else key()) != 0


main(case)
