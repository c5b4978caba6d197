#!/usr/bin/env python3
"""Two edges whose SQLite ledgers came from one machine image: LarkwireLedgersDiffer cannot fire, and Larkwire's client is charged twice.

The image is the state folder of an edge of 0.1.0 that was started once and stopped. --control starts this release there.
"""

from kit import *


def case():
    backend = Backend()
    need(RELEASED, "set LARKWIRE_RELEASED to the binary of 0.1.0")
    Edge(backend, [DIR / "image/ledger.db"], binary=None if CONTROL else RELEASED).stop()
    for name in "ab":
        shutil.copytree(DIR / "image", DIR / name)
    edges = [Edge(backend, [DIR / name / "ledger.db"]) for name in "ab"]
    ids = set()
    for edge in edges:
        connection = http.client.HTTPConnection("127.0.0.1", edge.admin)
        connection.request("GET", "/metrics")
        ids |= {
            line
            for line in connection.getresponse().read().decode().splitlines()
            if line.startswith("larkwire_ledger_info")
        }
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
            ],
            check=False,
            capture_output=True,
            text=True,
            cwd=DIR,
            env=ENV,
        )
        say(f"larkwire request --handle -> exit {done.returncode}:", (done.stdout + done.stderr).splitlines()[0])
    say("identities that the alert counts:", len(ids), "| charges:", dict(backend.runs))
    need(len(backend.runs) == 1, "not one key")
    return max(backend.runs.values()) > 1


main(case)
