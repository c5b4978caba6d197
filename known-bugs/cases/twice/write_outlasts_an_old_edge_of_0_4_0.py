#!/usr/bin/env python3
"""docs/cache.md: if the edge does not see a write's end, its URL "is not stored for another 60 s", and a take-over passes that on.

A slow POST with no key is at the backend, and its client gives up. A take-over follows. The old edge, of 0.4.0,
exits under the write, and tells its heir nothing. The write takes effect 2 s later, and the heir serves the old body for its max-age.
--control has no edge of 0.4.0.
"""

from common import *


def shows() -> bool:
    backend, arrived, go = Backend(), threading.Event(), threading.Event()
    backend.on_get = lambda: (
        200,
        b"cache-control: public, max-age=3600\r\n",
        b"new" if backend.charges["change"] else b"old",
    )
    elder = NEW if CONTROL else os.environ["LARKWIRE_0_4_0"]
    edge = Edge(backend, ["ledger.db"], elder, routes=PLAIN + "cache = true\n", top='drain_timeout = "4s"').pays()
    curl = ["curl", "-sS", "--cacert", "ca.pem", f"https://localhost:{edge.port}/ride"]

    def hold(_: object) -> None:
        arrived.set()
        go.wait()

    backend.before = hold
    began = time.monotonic()
    run(*curl, "-d", "change", "--max-time", 2, check=False)
    need(arrived.is_set(), "the write arrives")
    edge.binary = NEW
    edge.launch("--take-over")
    need(edge.process.wait(55) == 0, "the old edge exits")
    time.sleep(1)
    need(run(*curl).stdout == "old", "a read before the write takes effect")
    time.sleep(1)
    go.set()
    wait_until(lambda: backend.charges["change"], "the write takes effect")
    print(f"the write took effect {time.monotonic() - began:.0f} s after it was sent")
    time.sleep(5)
    print("5 s later:", run(*curl, "-w", " (%header{cache-status})").stdout)
    return run(*curl).stdout != "new"


main(shows)
