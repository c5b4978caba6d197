#!/usr/bin/env python3
"""Only a damaged chain is refused (CHANGELOG.md).

The system's only root has the name and the key identifier of the chain's root, and an earlier key. With --exponent it is the
chain's own root, an RSA key with a 41-bit exponent. --control has no roots.
"""

import shutil
import sys

from rig import CONTROL, FOLDER, LARKWIRE, command, main, run


def make(name: str, more: str, kind: str = "ec -pkeyopt ec_paramgen_curve:prime256v1") -> None:
    run(*f"openssl req -x509 -newkey {kind} -nodes -days 2 -keyout {name}.key -out {name}.pem {more}".split())


def shows() -> bool:
    if "--exponent" in sys.argv:
        make("root", "-subj /CN=root", "rsa:2048 -pkeyopt rsa_keygen_pubexp:1099511627791")
        shutil.copy("root.pem", "system.pem")
    else:
        for name in ["root", "system"]:
            make(name, "-subj /CN=root -addext subjectKeyIdentifier=01020304 -addext authorityKeyIdentifier=none")
    make("leaf", "-subj /CN=localhost -CA root.pem -CAkey root.key -addext basicConstraints=CA:FALSE")
    print(run("openssl", "verify", "-CAfile", "root.pem", "leaf.pem").decode())
    (FOLDER / "none").mkdir()
    (FOLDER / "edge.toml").write_text(
        'listen = "127.0.0.1:4433"\ncert = "leaf.pem"\nkey = "leaf.key"\n'
        '[pool.main]\nbackends = ["http://127.0.0.1:9"]\n[[route]]\n'
    )
    roots = ["env", "SSL_CERT_DIR=none", "SSL_CERT_FILE=" + ("/dev/null" if CONTROL else "system.pem")]
    check = ["edge", "--config", "edge.toml", "--ledger", "ledger.db", "--check"]
    print((said := command(*roots, LARKWIRE, *check)).error)
    return "damaged" in said.error


main(shows)
