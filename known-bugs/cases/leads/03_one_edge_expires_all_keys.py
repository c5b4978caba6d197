#!/usr/bin/env python3
"""An edge with key_retention = "24s" for "24h" is up for a few seconds of a rolling restart, and erases every edge's keys.

Neither --check nor any log warns of it. --control gives it "24h".
"""

from common import *


def shows():
    backend, charges = till()
    good = Edge(backend)
    third = [
        good.url + "/pay",
        "-H",
        f"idempotency-key: {key()}",
        "-H",
        "authorization: Bearer ann",
        "-d",
        "cents=1250",
    ]
    own = [good.url + "/pay", "-d", "cents=1250", "--handle", FOLDER / "handle"]
    need(curl(*third).status == 201 and ask(*own).status == 201, "a payment did not run")
    time.sleep(30)
    need(curl(*third).verdict == "replayed", "no replay")
    typo = Edge(backend, top=f'key_retention = "{"24h" if CONTROL else "24s"}"')
    print("--check:", command(LARKWIRE, "edge", "--config", typo.config, "--check").text)
    # It takes effect once that edge is the first to tick the ledger's clock, as it must be while the other restarts.
    stop(good)
    time.sleep(3)
    good.start()
    stop(typo)
    warnings = [
        line for edge in (good, typo) for line in edge.log.read_text().splitlines() if "WARN" in line or "ERROR" in line
    ]
    print("warnings:", warnings)
    print("a stored handle:      ", ask(*own).text)
    print("a third party's retry:", curl(*third).text)
    print(f"2 payments, {len(charges)} charges")
    return len(charges) > 2


main(shows)
