#!/usr/bin/env python3
"""`sslrootcert=ca.pem` in the file's `ledger` is looked for in the working folder (`/` under the unit), not beside the file. --control starts there."""

from kit import *


def case():
    (DIR / "edge.toml").write_text(
        f'listen = "127.0.0.1:{port()}"\ncert = "cert.pem"\nkey = "key.pem"\nworkers = 1\n'
        f'ledger = "postgres://app@127.0.0.1:{port()}/pay?sslrootcert=cert.pem"\n'
        f'[pool.api]\nbackends = ["{Backend().url}"]\n[[route]]\n'
    )
    edge = start(
        ["env", "-C", DIR if CONTROL else "/", LARKWIRE, "edge", "--config", DIR / "edge.toml"], log := DIR / "log"
    )
    until(lambda: edge.poll() is not None or "listening" in log.read_text(), 20, "the edge")
    say(log.read_text())
    return "cert.pem: No such file" in log.read_text()


main(case)
