#!/usr/bin/env python3
"""The client cannot reach an HTTPS server whose only key exchange is P-384. --control gives the server P-256."""

import ssl
import subprocess

import rig


def case():
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(rig.TMP / "cert.pem", rig.TMP / "key.pem")
    tls.set_ecdh_curve("prime256v1" if rig.CONTROL else "secp384r1")
    url = f"https://127.0.0.1:{rig.Backend(lambda request: b'hello', tls=tls).port}/"
    assert (
        subprocess.run(["curl", "-s", "--cacert", rig.CA, url], check=False, capture_output=True, env=rig.ENV).stdout
        == b"hello"
    )
    print((result := rig.request(url)).text)
    return result.body != b"hello"


rig.main(case)
