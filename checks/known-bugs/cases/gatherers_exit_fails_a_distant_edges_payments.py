#!/usr/bin/env python3
"""If a gatherer exits, "no payment fails". But an edge then logs in afresh, which with TLS, a password and a standby
takes some twenty round trips, and a payment waits for only 5 s. So it fails at a shard that is 300 ms away.

The control leaves the gatherer running.
"""

import os
import shutil
import subprocess
import time

import rig
from kits.fleet import Link, Payers, Server, Till, start_edges, summary


def shows():
    rig.certify(rig.HOSTS, ("127.0.0.1", "127.0.0.2"))
    shutil.chown(shutil.copy("key.pem", "db.key"), "postgres")
    server = Server("ssl = on", f"ssl_cert_file = '{rig.FOLDER}/cert.pem'", f"ssl_key_file = '{rig.FOLDER}/db.key'")
    rig.ledger("init", store=server.url())
    server.sql("ALTER USER postgres PASSWORD 'secret'")
    standby = Server(primary=server)
    os.environ["PGPASSWORD"] = "secret"
    (server.data / "pg_hba.conf").write_text("host replication all all trust\nhost all all all scram-sha-256\n")
    server.sql("SELECT pg_reload_conf()")
    number = rig.port()
    words = "ledger", "gather", "--ledger", server.url(), "--listen", f"127.0.0.1:{number}"
    gatherer = rig.start(rig.LARKWIRE, *words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    Link(number, server.port, standby.port, ms=300)
    url = f"postgres://postgres@127.0.0.2:{server.port},127.0.0.2:{standby.port}/postgres?sslrootcert={rig.CA}"
    payers = Payers(start_edges(3, Till().url, url))
    rig.wait_until(lambda: all(it.status == 201 for it in payers.call(payers.many(3, 3)).result()), "payments run")
    sessions = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'"
    rig.wait_until(lambda: server.sql(sessions) == "13", "the edges use the gatherer")
    load = payers.call(payers.steadily(20, 8))
    time.sleep(2)
    if not rig.CONTROL:
        gatherer.terminate()
    print(summary(load.result()))
    return any(it.status != 201 for it in load.result())


rig.main(shows)
