#!/usr/bin/env python3
"""A payment that its backend redirects before it acts, for a final slash, runs once when curl follows the redirect.

The operator states that 308 comes before any act, if the edge takes that setting. --control pays at the final URL.
--old plays it on 0.3.0.
"""

import sys

from common import CONTROL, FOLDER, NEW, V3, Backend, Edge, key, main, run


def shows():
    backend = Backend(before=lambda request: (308, b"location: /pay/\r\n") if request.path == "/pay" else None)
    binary, stores = V3 if "--old" in sys.argv else NEW, [FOLDER / "ledger.db"]
    try:
        edge = Edge(backend, stores, binary, "[[route]]\nrefused_statuses = [401, 308]\n")
    except RuntimeError as error:
        print(error)
        edge = Edge(backend, stores, binary)
    headers = ["-H", f"idempotency-key: {key()}", "-H", "authorization: Bearer demo"]
    for path in ["/pay/"] if CONTROL else ["/pay", "/pay/"]:
        print(
            path,
            run(
                "curl", "-sSL", "--cacert", "ca.pem", *headers, "-d", "ride", f"https://localhost:{edge.port}{path}"
            ).text,
        )
    return backend.charges["ride"] != 1


main(shows)
