#!/usr/bin/env python3
"""Under one key, a DELETE gets a PATCH's stored success, if both travel as POST with `x-http-method-override`.

With --control they use their own methods, and the second gets 422.
"""

from rig import *


def case():
    backend = Backend(
        lambda request: reply(200, b"done: " + request.headers.get("x-http-method-override", request.method).encode())
    )
    edge, key = Edge(backend), keyed()
    spell = lambda method: ["-X", method] if CONTROL else ["-H", f"x-http-method-override: {method}"]
    first, second = (
        curl(edge.url + "/subscriptions/7", "-d", "{}", *spell(method), *key) for method in ("PATCH", "DELETE")
    )
    assert first.status == 200, first.text
    print(f"The DELETE got {second.text}. The backend ran {len(backend.seen)} request")
    return second.verdict == "replayed"


main(case)
