#!/usr/bin/env python3
"""`edge --check` calls a file valid with which the edge refuses to start, for reasons that need no connection to find.

--control checks a good file.
"""

from kit import *


def case():
    backend, missed = Backend(), 0
    edge, server = Edge(backend, [DIR / "ledger.db"]), f"127.0.0.1:{port()}"
    edge.stop()
    cases = (
        [([DIR / "ledger.db"], "")]
        if CONTROL
        else [
            ([f"postgres://u@{server}/db?sslmode=require&sslrootcert=missing.pem"], ""),
            ([f"postgres://u@{server}/db?sslmod=require"], ""),
            (["postgres://u@127.0.0.1:54e2/db"], ""),
            ([DIR / "ledger.db"], 'key_retention = "500ms"'),
        ]
    )
    for ledgers, top in cases:
        edge.write(backend, ledgers, top)
        check = subprocess.run(
            [LARKWIRE, "edge", "--config", edge.config, "--check"], check=False, capture_output=True, text=True, env=ENV
        )
        edge.log.write_text("")
        process = start([LARKWIRE, "edge", "--config", edge.config], edge.log)
        time.sleep(1.5)
        say(
            f"{ledgers[0]} {top}\n        --check: exit {check.returncode}. The edge: exit {process.poll()}, {edge.log.read_text().strip()}"
        )
        missed += check.returncode == 0 and process.poll() is not None
        process.kill(), process.wait()
    return missed > 0


main(case)
