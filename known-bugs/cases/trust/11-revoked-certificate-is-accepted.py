#!/usr/bin/env python3
"""The app's trust manager checks a revocation list that names the edge's certificate. With the interceptor it is accepted.

--control leaves the certificate off the list, and both clients must then connect. See jvm.py for what it needs.
"""

import jvm
from common import *


def shows():
    (
        script("index", ""),
        script("ca.cnf", "[ca]\ndefault_ca=it\n[it]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=2\n"),
    )
    authority = ["openssl", "ca", "-config", "ca.cnf", "-cert", "ca.pem", "-keyfile", "ca.key"]
    CONTROL or jvm.quietly(*authority, "-revoke", "cert.pem", cwd=FOLDER)
    jvm.quietly(*authority, "-gencrl", "-out", "crl.pem", cwd=FOLDER)
    return jvm.shows("revoked")


main(shows)
