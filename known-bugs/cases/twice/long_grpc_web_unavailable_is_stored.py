#!/usr/bin/env python3
"""F1477. UNAVAILABLE leaves a payment in doubt, unless the route has `backend_is_direct` (docs/payments.md).

A gRPC-Web response of 70,000 bytes, plain or gzipped, ends with that status. --control has 60,000; --old uses 0.4.0.

It uses the rig of known-bugs/cases/twice.
"""

import contextlib
import gzip

from common import *


def frame(flag: int, data: bytes) -> bytes:
    return bytes([flag]) + len(data).to_bytes(4, "big") + data


def shows() -> bool:
    backend, stores = Backend(), [FOLDER / "ledger.db"]
    edge = Edge(backend, stores, os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else NEW).pays()
    body, verdicts = frame(0, b"a" * (60000 if CONTROL else 70000)) + frame(0x80, b"grpc-status: 14\r\n"), []
    kind = b"content-type: application/grpc-web+proto\r\n"
    for answer in [(200, kind, body), (200, kind + b"content-encoding: gzip\r\n", gzip.compress(body))]:
        backend.before = lambda _, answer=answer: answer
        headers = {
            "host": "localhost",
            "idempotency-key": key(),
            "authorization": "Bearer d",
            "accept-encoding": "gzip",
        }
        for _ in range(2):
            connection = http.client.HTTPSConnection("127.0.0.1", edge.port, context=edge.context, timeout=20)
            connection.request("POST", "/pay", frame(0, b"ride"), headers)
            with contextlib.suppress(http.client.IncompleteRead):
                (response := connection.getresponse()).read()
        verdicts.append(response.getheader("larkwire-verdict"))
    print(verdicts)
    return verdicts != ["unknown"] * 2


main(shows)
