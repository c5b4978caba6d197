#!/usr/bin/env python3
"""Right: a chain that is already in service holds up no take-over. That works between two new edges, and two of 0.6.0.

0.6.0's edge ($LARKWIRE_0_6_0) has a further certificate, for a host that was given up, which has expired. The new program
is to take over with the same files. --control has that certificate valid.
"""

import os
import subprocess
import time

import rig
from rig import CONTROL, FOLDER, LARKWIRE, Backend, curl, main, need, run


def shows():
    (FOLDER / "ca.cnf").write_text(
        "[ca]\ndefault_ca=it\n[it]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\npolicy=any\n"
        "[any]\ncommonName=supplied\n[names]\nsubjectAltName=DNS:gone.test\n"
    )
    (FOLDER / "index").touch()
    run(*["openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", "gone.key"])
    run(*["openssl", "req", "-new", "-key", "gone.key", "-subj", "/CN=gone", "-out", "gone.csr"])
    end = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + (86_400 if CONTROL else -86_400)))
    sign = "openssl ca -batch -notext -md sha256 -config ca.cnf -extensions names -cert ca.pem -keyfile ca.key"
    run(*sign.split(), *["-in", "gone.csr", "-out", "gone.pem", "-startdate", "20200101000000Z", "-enddate"], end)
    rig.LARKWIRE = need(os.environ.get("LARKWIRE_0_6_0"), "set $LARKWIRE_0_6_0 to that release's program")
    edge = rig.Edge(Backend(), '[[route]]\n[[certificate]]\ncert = "gone.pem"\nkey = "gone.key"')
    need(curl(edge.url).status == 200, "the old edge serves")
    with open("reload.log", "w") as log:
        code = subprocess.call([LARKWIRE, "edge", "--config", edge.config, "--reload"], stdout=log, stderr=log)
    print("the reload exits with", code, (FOLDER / "reload.log").read_text()[-300:])
    return code != 0


main(shows)
