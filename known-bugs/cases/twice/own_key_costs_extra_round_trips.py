#!/usr/bin/env python3
"""An app's own key "may be in any region, which costs two round trips there" (docs/ledger.md).

The ledger is 100 ms away, and ten users of a per-user host pay their order `1` in turn. --control sends no handle, as a third
party's client does; --old uses 0.4.0.
"""

from crowd import *

BINARY, TRIP = os.environ["LARKWIRE_0_4_0"] if "--old" in sys.argv else NEW, 0.1


class Distance(Relay):
    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        def deliver(data: bytes, at: float) -> None:
            time.sleep(max(0, at - time.monotonic()))
            sink.sendall(data)

        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError, RuntimeError), concurrent.futures.ThreadPoolExecutor(1) as line:
            while data := source.recv(65536):
                line.submit(deliver, data, time.monotonic() + TRIP / 2)


async def trips(edge: Edge) -> list[float]:
    caller, counts = Caller(edge), []
    for user in range(10):
        handle = await caller.prepare()
        reply = await caller.pay(f"u{user}", "1", f"u{user}", {} if CONTROL else handle)
        need(reply.status == 201, reply)
        counts.append(round(reply.seconds / TRIP, 1))
    return counts


def shows() -> bool:
    write_keys()
    server = Postgres()
    ledger(stores := [server.database()], "init", binary=BINARY)
    ledger(stores, "scope", "--per-user", "localhost=sub", binary=BINARY)
    distant = stores[0].replace(str(server.port), str(Distance(server.port).port))
    counts = asyncio.run(trips(Edge(QuickBackend(), [distant], BINARY, routes=WITH_USER)))
    print("round trips:", counts)
    return min(counts[5:]) > 3.5


main(shows)
