#!/usr/bin/env python3
"""Two callers share a secret and a key, and only the first sends a header that names it. 0.1.0 wrote the record.

The second gets the first's receipt from this release, and its own payment never runs. --control has this release write it.
"""

from common import *


def shows():
    need("LARKWIRE_RELEASED" in os.environ, "set $LARKWIRE_RELEASED to the binary of 0.1.0")
    backend = Backend(lambda request: reply(201, b"receipt of " + request.headers.get("kunde", "bob").encode()))
    old, new = Edge(backend, binary=None if CONTROL else os.environ["LARKWIRE_RELEASED"]), Edge(backend)
    flags = [
        "-H",
        f"idempotency-key: {key()}",
        "-H",
        "authorization: Bearer 3f9a1c7e5b2d8046a1c7e5b2",
        "-d",
        "cents=1250",
    ]
    need(curl(old.url + "/pay", "-H", "kunde: ann", *flags).body == b"receipt of ann", "the payment did not run")
    print("bob got", (bob := curl(new.url + "/pay", *flags)).text)
    return bob.body == b"receipt of ann"


main(shows)
