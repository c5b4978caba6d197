#!/usr/bin/env python3
"""A JVM whose `javax.net.ssl.trustStore` holds one root. With the interceptor, it trusts all of the system's roots.

$SSL_CERT_FILE stands in for the system's store, so that the machine's own is left alone. It holds the edge's root.
--control puts the edge's root in the JVM's store too, and both clients must then connect. See jvm.py for what it needs.
"""

import jvm
from common import *


def shows():
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2 -keyout own.key -out own.pem -subj /CN=own-ca"
    jvm.quietly(*new.split(), cwd=FOLDER)
    store, password = FOLDER / "roots.p12", key()
    for name in ["own.pem"] + ["ca.pem"] * CONTROL:
        jvm.quietly(
            "keytool",
            "-importcert",
            "-noprompt",
            "-alias",
            name,
            "-file",
            FOLDER / name,
            "-keystore",
            store,
            "-storepass",
            password,
        )
    (FOLDER / "none").mkdir()
    options = [f"-Djavax.net.ssl.trustStore={store}", f"-Djavax.net.ssl.trustStorePassword={password}"]
    return jvm.shows("store", *options, SSL_CERT_FILE=str(CA), SSL_CERT_DIR=str(FOLDER / "none"))


main(shows)
