#!/usr/bin/env python3
"""`ledger list` and `show` with no --ledger read the ledger that the README's first run left in the user's state folder.

They say "No payment is in doubt" and "it never ran", and do not say which ledger they read. --control leaves out that first run.
"""

from common import *


def shows():
    ENVIRONMENT["XDG_STATE_HOME"] = str(FOLDER / "state")
    ENVIRONMENT.pop("LARKWIRE_LEDGER", None)
    backend = Backend(lambda request: None)
    if not CONTROL:
        files = [
            "--cert",
            FOLDER / "cert.pem",
            "--key",
            FOLDER / "key.pem",
            "--admin",
            f"127.0.0.1:{port()}",
            "--workers",
            1,
        ]
        trial = start(
            LARKWIRE,
            "edge",
            "--listen",
            f"127.0.0.1:{port()}",
            "--backend",
            backend.url,
            *files,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        time.sleep(2)
        trial.terminate(), trial.wait()
    edge, value = Edge(backend), key()
    curl(edge.url + "/pay", "-H", f"idempotency-key: {value}", "-d", "cents=1250")
    time.sleep(1)
    need(len(edge.doubts()) == 1, "no payment is in doubt")
    listed, shown = command(LARKWIRE, "ledger", "list"), command(LARKWIRE, "ledger", "show", value)
    print(f"list: exit {listed.code}: {listed.error}\nshow: exit {shown.code}: {shown.error}")
    return listed.code == 0 and "ledger.db" not in listed.error + listed.out.decode()


main(shows)
