#!/usr/bin/env python3
"""Over the TCP fallback, resuming a payment that ran gives a 431 with no verdict, which means "it ran just now; forget the handle".

The resume has over 64 KiB of headers. --control lets UDP through.
"""

import rig


def case():
    backend = rig.Backend(lambda request: b"charged")
    payment = [
        f"https://{rig.Path(rig.Edge(backend), udp=rig.CONTROL).address}/payments",
        "-d",
        "{}",
        "--handle",
        rig.TMP / "payment.handle",
    ]
    print("send:", rig.request(*payment).text)
    resumed = rig.request(*payment, "-H", "x-context: " + "c" * 70_000)
    print("resume:", resumed.text)
    assert len(backend.seen) == 1
    return resumed.code == 0 and "larkwire-verdict" not in resumed.headers


rig.main(case)
