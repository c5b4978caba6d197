#!/usr/bin/env python3
"""Behind an HTTP proxy, an earlier release's phone is not told that a payment which ran has failed, and repeats no write.

The proxy's connection to a healthy edge of this release breaks once, while the backend works. The proxies have no rule for retries.
--control uses this release's client.
"""

import itertools
import time

from common import CONTROL, FOLDER, NEW, V1, V2, V3, Backend, Edge, Relay, haproxy, main, nginx, phone


def shows():
    backend, wrong = Backend(), []
    for name, binary in [("0.4.0", NEW)] if CONTROL else [("0.1.0", V1), ("0.2.0", V2), ("0.3.0", V3)]:
        for proxy, kind in itertools.product([nginx, haproxy], ["payment", "write"]):
            edge = Edge(backend, [FOLDER / "ledger.db"])
            wire, body = Relay(edge.port), f"{name} {proxy.__name__} {kind}"

            def once(_):
                backend.after = lambda _: None
                wire.cut()  # noqa: B023
                time.sleep(0.2)

            backend.after = once
            more = ["--handle", body] if kind == "payment" else []
            call = phone(proxy([wire]), body, *more, binary=binary, seconds=3)
            runs = backend.charges[body]
            is_wrong = (
                runs > 1
                or runs == 1
                and (call.exit == 3 or kind == "payment" and call.exit == 0 and call.status != 201)
            )
            print("WRONG" if is_wrong else "right", body, f"ran {runs} times:", call)
            wrong += [body] * is_wrong
            edge.kill()
    return bool(wrong)


main(shows)
