#!/usr/bin/env python3
"""The edge refuses an HTTP/1.1 POST that has no key, and closes the connection without `connection: close`. The
client, Python's http.client, sends the payment again with a key, and is left with an unknown outcome.

The control's first POST has no body.
"""

import http.client
import uuid

from rig import *


def test():
    edge = Edge(backend(), rest="[[route]]\nrequire_key = true")
    client = http.client.HTTPSConnection("127.0.0.1", edge.port, context=ssl.create_default_context(cafile=CA))
    failed = 0
    for _ in range(20):
        # On a real link a body that is written apart from its head comes a little later.
        body = (time.sleep(0.01) or it for it in [b"10 EUR"])
        client.request("POST", "/pay", None if CONTROL else body, {"content-length": "0" if CONTROL else "6"})
        first = client.getresponse()
        first.read()
        try:
            client.request("POST", "/pay", b"10 EUR", {"idempotency-key": str(uuid.uuid4())})
            second = client.getresponse()
            outcome = second.status, second.read()
        except OSError as error:
            outcome, failed = repr(error), failed + 1
        client.close()
    print(f"first: {first.status}, connection: {first.getheader('connection')}; then: {outcome}; {failed} of 20 failed")
    return failed


main(test)
