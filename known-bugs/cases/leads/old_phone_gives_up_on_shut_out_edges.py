#!/usr/bin/env python3
"""After a migration one edge of three takes payments. Phones of 0.1.0 fail some writes as not processed.

Such a phone takes turns between its edge and one other, five times. It keeps that other while any request uses it.

--control has all three on today's program before the migration.
"""

import json
import os
import subprocess
import time

from common import CA, CONTROL, FOLDER, LARKWIRE, Backend, Edge, main, need, reply, start, stop


def shows():
    backend = Backend(lambda _: reply(body=b"/r"))
    routes = "[[route]]\nrefused_statuses = []"
    stop(Edge(backend, routes, binary=os.environ["LARKWIRE_0_3_0"]))
    others = [Edge(backend, routes, binary=None if CONTROL else os.environ["LARKWIRE_0_3_0"]) for _ in range(2)]
    edges = [Edge(backend, routes), *others]
    line = {"method": "POST", "path": "/r", "headers": [], "request_bytes": 9, "response_bytes": 2, "class": "ride"}
    writes = [{"phone": phone, "at_ms": at_ms, **line} for at_ms in range(8000, 16000, 200) for phone in range(20)]
    (FOLDER / "workload").write_text("".join(json.dumps(write) + "\n" for write in writes))
    flags = ["--edge", ",".join(f"127.0.0.1:{edge.port}" for edge in edges), "--ca", CA, "--server-name", "localhost"]
    flags += ["--workload", FOLDER / "workload", "--json"]
    phones = start(os.environ["LARKWIRE_RELEASED"], "fleet", *flags, stdout=subprocess.PIPE)
    time.sleep(5)
    migration = subprocess.run([LARKWIRE, "ledger", "migrate", "--ledger", edges[0].ledger], check=False)
    need(migration.returncode == 0, "no migration")
    report = json.loads(phones.communicate()[0])
    print(f"{report['failed']} of {report['requests']} writes failed")
    return report["failed"] > 0


main(shows)
