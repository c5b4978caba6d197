#!/usr/bin/env python3
"""Right: a damaged certificate is refused (CHANGELOG.md), and a reload with a bad file changes nothing.

One letter of the intermediate's signature changes in the chain's file. --control leaves it.
"""

import signal
import ssl
import time

from rig import CONTROL, FOLDER, HOSTS, LARKWIRE, Edge, certify, command, main, need, openssl, till


def shows():
    openssl("-keyout mid.key -out mid.pem -subj /CN=mid -CA ca.pem -CAkey ca.key")
    certify(HOSTS, issuer="mid")
    leaf, mid = ((FOLDER / name).read_text() for name in ("cert.pem", "mid.pem"))
    (FOLDER / "cert.pem").write_text(leaf + mid)
    edge = Edge(till())
    need(edge.pay().status == 201, "a plain payment failed")
    der = bytearray(ssl.PEM_cert_to_DER_cert(mid))
    der[-5] ^= 0 if CONTROL else 1
    (FOLDER / "cert.pem").write_text(leaf + ssl.DER_cert_to_PEM_cert(bytes(der)))
    print("--check says:", command(LARKWIRE, "edge", "--config", edge.config, "--check").text)
    edge.process.send_signal(signal.SIGHUP)
    time.sleep(2)
    print("after the reload:", (paid := edge.pay()).text)
    return paid.status != 201


main(shows)
