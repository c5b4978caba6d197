#!/usr/bin/env python3
"""F1479. A handle runs for one user only (docs/payments.md), and an expired key does not run again (docs/guarantees.md).

A handle pays for a guest. It is resumed under a member, and the edge is killed before it has withdrawn that claim. The operator
truthfully frees the doubt. Once the first result has expired, the handle is charged again. --control kills no edge.

It uses the rig of known-bugs/cases/twice.
"""

from common import *


class FarRelay(Relay):
    delay = 0.0

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(self.delay)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


def shows() -> bool:
    guest, member = tokens("guest-81", "member-7")
    backend, server = Backend(), Postgres()
    ledger(stores := [server.database()], "init")
    relay = FarRelay(server.port)
    far = [stores[0].replace(str(server.port), str(relay.port))]
    edge = Edge(backend, far, routes=WITH_USER, top='key_retention = "15s"')
    ledger(stores, "scope", "--per-user", "localhost=sub")
    own = () if "--drawn" in sys.argv else ("-H", "idempotency-key: 1")
    payment = (edge, "ride 5", *own, "--handle", "handle")
    need(phone(*payment, token=guest).status == 201, "the first payment")
    need(edge.pay("2", token=guest).status == 201, "a payment that shows the expiry")
    relay.delay = 0.1
    resumed = in_background(lambda: phone(*payment, token=member, seconds=3))
    if not CONTROL:
        wait_until(lambda: run("psql", stores[0], "-Atc", "SELECT 1 FROM larkwire.unsettled").stdout, "the claim", 5)
        edge.kill()
    print("under the member:", resumed.result())
    relay.delay = 0.0
    if not CONTROL:
        edge.start()
        wait_until(lambda: doubts(stores), "the doubt")
        print(doubt := doubts(stores)[0])
        whose = (doubt["key"], "--host", "localhost", "--user", "member-7", "--claim", doubt["claim"])
        name = doubt["edge"]["id"] if isinstance(doubt.get("edge"), dict) else doubt.get("edge_id") or doubt["edge"]
        print(ledger(stores, "resolve", *whose, "--did-not-run", "--dead-edge", name).text)
    wait_until(lambda: edge.pay("2", token=guest).status == 410, "the expiry")
    print("resumed:", phone(*payment, token=member))
    return ran_twice(backend)


main(shows)
