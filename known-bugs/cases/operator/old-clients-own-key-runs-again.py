#!/usr/bin/env python3
"""The client of 0.1.0 sends an own key again, after expiry and after a restore, and is charged twice.

--control uses the new client."""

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
    need(RELEASED, "set LARKWIRE_RELEASED")
    backend, client, expired, lost, shards = Backend(), LARKWIRE if CONTROL else RELEASED, key(), key(), [DIR / "b.db"]
    edge = Edge(backend, [DIR / "a.db"], top='key_retention = "4s"')
    need(send(client, edge, expired) == 0, "it did not run")
    time.sleep(10)
    send(client, edge, expired)
    edge = Edge(backend, shards)
    sqlite_backup(shards[0], DIR / "backup.db")
    need(send(client, edge, lost) == 0, "it did not run")
    edge.stop()
    sqlite_backup(DIR / "backup.db", shards[0])
    ledger(shards, "identity", "--change")
    edge.start()
    send(client, edge, lost)
    return max(backend.runs.values()) > 1


main(case)
