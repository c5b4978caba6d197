#!/usr/bin/env python3
"""An outbox entry has the app's own key. Its backend is down, so the edge answers every attempt with 503 `unavailable`.
Once the entry has expired, it is reported as `Unknown`, which needs an attempt that got no answer.

--control: the outbox draws the key.
"""

import time

from rig import CA, CONTROL, LARKWIRE, Edge, command, key, main, port, run


def shows() -> bool:
    edge = Edge(f"http://127.0.0.1:{port()}")
    own_key = [] if CONTROL else ["-H", f"idempotency-key: {key()}"]
    run(LARKWIRE, "outbox", "add", "outbox", "https://api.test/pay", "-d", "{}", "--expires-in", 6, *own_key)
    for pause in (0, 7):
        time.sleep(pause)
        done = command(LARKWIRE, "outbox", "send", "outbox", "--ca", CA, "--edge", edge.address, "--timeout", 3)
        print("exit", done.code, done.body.decode(), done.error)
    return b'"unknown"' in done.body


main(shows)
