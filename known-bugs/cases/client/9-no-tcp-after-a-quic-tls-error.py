#!/usr/bin/env python3
"""A healthy HTTPS site cannot be reached if another site on its address serves HTTP/3.

The site has a good certificate on TCP and offers no HTTP/3. The UDP port answers with its neighbour's certificate,
as a server does that has HTTP/3 for one of its virtual hosts. --control has nothing on the UDP port.
"""

import ssl
import subprocess

import rig


def case():
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(rig.TMP / "cert.pem", rig.TMP / "key.pem")
    site = rig.Backend(lambda request: b"hello", tls=tls)
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-days",
            "2",
            "-keyout",
            "key.pem",
            "-out",
            "cert.pem",
            "-subj",
            "/CN=neighbour.test",
            "-CA",
            "ca.pem",
            "-CAkey",
            "ca.key",
            "-addext",
            "basicConstraints=CA:FALSE",
            "-addext",
            "subjectAltName=DNS:neighbour.test",
        ],
        cwd=rig.TMP,
        check=True,
        capture_output=True,
    )
    path = rig.Path(site, udp=not rig.CONTROL, udp_to=rig.Edge(rig.Backend()).port)
    result = rig.request(f"https://{path.address}/")
    print(result.text, f"\nTCP connections tried: {path.connections}")
    curl = subprocess.run(
        ["curl", "-sS", "--cacert", rig.CA, f"https://{path.address}/"], check=False, capture_output=True, env=rig.ENV
    )
    print("curl:", curl.stdout)
    assert curl.stdout == b"hello"
    return result.body != b"hello"


rig.main(case)
