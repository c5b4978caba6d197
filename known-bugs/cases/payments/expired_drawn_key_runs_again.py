#!/usr/bin/env python3
"""A key that has expired does not run again, and nobody is told that it never ran.

Larkwire's client draws a key and pays. The app later repeats the payment with that key in `idempotency-key`, which gets
the replay at first. After the retention it must be refused, and a status query must not say `absent`.

--control pays with a key of the app's own.
"""

import time

from common import CONTROL, Edge, curl, key, main, need, phone, till, wait_until


def shows():
    backend, charges = till()
    edge = Edge(backend, top='key_retention = "10s"')
    first = phone(edge.port, *(["-H", f"idempotency-key: {key()}"] if CONTROL else ["--keyed"]))
    need(first.status == 201, first.text)
    flags = ["-H", f"idempotency-key: {charges[0]}"]
    need(phone(edge.port, *flags).verdict == "replayed", "the key alone did not get the replay")
    ask = lambda: curl(
        f"{edge.url}/pay",
        *flags,
        "-X",
        "OPTIONS",
        "-H",
        "larkwire-query: status",
        "-H",
        "authorization: Bearer 5f1c0d7e9a2b4c68",
    )
    print("status at first:", ask().text)
    wait_until(lambda: time.sleep(1) or ask().verdict != "completed", "the key did not expire", 200)
    status, again = ask(), phone(edge.port, *flags)
    print(f"status: {status.text}\nretry: {again.text}\ncharges: {charges}")
    return len(charges) != 1 or status.verdict == "absent"


main(shows)
