#!/usr/bin/env python3
"""docs/operations.md: if only the new edge can reach the ledger, "the old one gives up after about 75 s".

One take-over goes back to 0.4.0 and names the ledger's new address. The former one closes under the old edge's last payment.
The heir is killed 100 s later. The old edge is still there, takes charge and refuses payments. --control has this release as the heir.
"""

from common import *


def shows() -> bool:
    backend, server, go = Backend(), Postgres(), threading.Event()
    ledger([url := server.database()], "init")
    former = Relay(server.port)
    edge = Edge(backend, [url.replace(f":{server.port}/", f":{former.port}/")]).pays()
    backend.after = lambda request: request.body == "ride" and go.wait()
    in_background(lambda: edge.pay(key(), "ride"))
    wait_until(lambda: backend.charges["ride"], "a charge")
    edge.binary, edge.stores = NEW if CONTROL else os.environ["LARKWIRE_0_4_0"], [url]
    heir = edge.launch("--take-over")
    wait_until(lambda: "another edge has taken over" in edge.log.read_text(), "a take-over")
    former.target = port()
    former.cut()
    go.set()
    edge.pays()
    with contextlib.suppress(subprocess.TimeoutExpired):
        edge.process.wait(100)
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
