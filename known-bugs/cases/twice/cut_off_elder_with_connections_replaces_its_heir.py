#!/usr/bin/env python3
"""docs/operations.md: if only the new edge can reach the ledger, the old one "does not replace a new one that dies".

A take-over names the ledger's new address, and the former one closes. The heir is killed while the old edge still has a long poll.
That edge takes charge and refuses payments for good. --control has no long poll.
"""

from common import *


def shows() -> bool:
    backend, server, polled = Backend(), Postgres(), threading.Event()
    ledger([url := server.database()], "init")
    former = Relay(server.port)
    stores = [url.replace(f":{server.port}/", f":{former.port}/")]
    edge = Edge(backend, stores, routes=PLAIN + "head_timeout = '5m'\n", top="drain_timeout = '5m'").pays()
    backend.on_get = lambda: polled.set() or threading.Event().wait()
    if not CONTROL:
        start("curl", "-s", "--cacert", "ca.pem", f"https://127.0.0.1:{edge.port}/news")
        need(polled.wait(60), "a long poll")
    edge.stores = [url]
    heir = edge.launch("--take-over")
    wait_until(lambda: "another edge has taken over" in edge.log.read_text(), "a take-over")
    former.target = port()
    former.cut()
    edge.pays()
    with contextlib.suppress(subprocess.TimeoutExpired):
        edge.process.wait(15)
    heir.kill()
    heir.wait()
    has_exited = lambda: edge.process.poll() is not None
    wait_until(lambda: has_exited() or "takes new connections again" in edge.log.read_text(), "the old edge decides")
    print("the old edge's exit code:", edge.process.poll())
    if has_exited():
        # As a supervisor does, once both have ended.
        need(edge.start(), "a restart")
        edge.pays()
    print("a new payment:", answer := edge.pay(key()))
    return answer.status != 201


main(shows)
