#!/usr/bin/env python3
"""One `larkwire request` with a `host` header pays twice when the client falls back from HTTP/3 to TCP.

UDP stops passing while the payment is at the backend. The client sends the same key again over HTTP/2, as it should.
--control names the host in the URL instead of in the header.
"""

import time

import rig


def case():
    def pay(request):
        path.udp = False
        time.sleep(0.2)
        return b"charge %d" % len(backend.seen)

    backend = rig.Backend(pay)
    path = rig.Path(rig.Edge(backend))
    if rig.CONTROL:
        where = ["https://api.example.com/payments", "--edge", path.address]
    else:
        where = [f"https://{path.address}/payments", "-H", "host: api.example.com"]
    print(rig.request(*where, "-d", '{"cents":1250}', "--handle", rig.TMP / "payment.handle").text)
    for run in backend.seen:
        print("the backend ran", run.path, run.body, "key", run.headers["idempotency-key"], "host", run.headers["host"])
    assert backend.seen and path.connections, "the payment did not arrive, or TCP was not tried"
    return len(backend.seen) > 1


rig.main(case)
