#!/usr/bin/env python3
"""Over the TCP fallback, a response with over 16 KiB of headers is lost, and so is every replay of it.

--control lets UDP through.
"""

import rig


def case():
    cookies = [("set-cookie", f"part{n}=" + "v" * 3500) for n in range(5)]
    backend = rig.Backend(lambda request: request.reply(b"charged", 200, cookies))
    path = rig.Path(rig.Edge(backend), udp=rig.CONTROL)
    payment = [f"https://{path.address}/payments", "-d", "{}", "--handle", rig.TMP / "payment.handle"]
    results = {
        "send": rig.request(*payment),
        "resume": rig.request(*payment),
        "status": rig.request(*payment, "--status"),
    }
    for name, result in results.items():
        print(f"{name}: {result.text}")
    print(f"the backend ran it {len(backend.seen)} time(s); the client made {path.connections} TCP connections")
    assert backend.seen
    return any(result.body != b"charged" for result in results.values())


rig.main(case)
