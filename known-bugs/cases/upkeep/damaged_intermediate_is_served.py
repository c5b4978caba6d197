#!/usr/bin/env python3
"""Right: a damaged certificate is refused (CHANGELOG.md), and a reload with a bad file changes nothing.

One letter of the intermediate's signature changes in the chain's file. --control leaves it.
"""

import signal
import ssl
import time

from rig import CONTROL, FOLDER, NEW, Backend, Edge, key, main, need, run


def shows():
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2"
    run(*f"{new} -keyout mid.key -out mid.pem -subj /CN=mid -CA ca.pem -CAkey ca.key".split())
    run(
        *f"{new} -keyout key.pem -out leaf.pem -subj /CN=localhost -CA mid.pem -CAkey mid.key".split(),
        *["-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=DNS:localhost,IP:127.0.0.1"],
    )
    leaf, mid = ((FOLDER / name).read_text() for name in ("leaf.pem", "mid.pem"))
    (FOLDER / "cert.pem").write_text(leaf + mid)
    edge = Edge(Backend(), [FOLDER / "ledger.db"])
    need(edge.pay(key()).status == 201, "a plain payment failed")
    der = bytearray(ssl.PEM_cert_to_DER_cert(mid))
    der[-5] ^= 0 if CONTROL else 1
    (FOLDER / "cert.pem").write_text(leaf + ssl.DER_cert_to_PEM_cert(bytes(der)))
    print(
        "--check says:",
        run(NEW, "edge", "--config", edge.config, "--ledger", edge.stores[0], "--check", check=False).text,
    )
    edge.process.send_signal(signal.SIGHUP)
    time.sleep(2)
    try:
        return edge.pay(key()).status != 201
    except ssl.SSLError as error:
        print("after the reload:", error)
        return True


main(shows)
