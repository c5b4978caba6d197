#!/usr/bin/env python3
"""U1 and L18: phones of every release keep working, and their new keys run after a restore.

A phone of 0.1.0 posts twice a second. The ledger is restored with the edge up (G51), gets a new identity, and the loss is
accepted. The control leaves that out. `--old-edge` has an edge of 0.3.0, which passes. `--phone-0.3.0` loses one payment.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import common
from common import CONTROL, RUNS, Edge, main, sh, until

if "--old-edge" in sys.argv:
    common.LARKWIRE = os.environ["LARKWIRE_0_3_0"]


def shows():
    Edge(4433)
    line = {
        "phone": 0,
        "method": "POST",
        "headers": [["authorization", "Bearer 5f1c"]],
        "request_bytes": 9,
        "response_bytes": 4,
        "class": "payment",
    }
    Path("workload").write_text(
        "".join(json.dumps({"at_ms": 500 * it, "path": f"/{it}", **line}) + "\n" for it in [*range(4), *range(12, 40)])
    )
    program = os.environ["LARKWIRE_0_3_0" if "--phone-0.3.0" in sys.argv else "LARKWIRE_RELEASED"]
    words = (
        "fleet --edge 127.0.0.1:4433 --ca cert.pem --server-name api.test --workload workload --json --history history"
    )
    phone = subprocess.Popen([program, *words.split()], stdout=subprocess.PIPE)
    until(lambda: RUNS["/3"])
    if not CONTROL:
        sh(
            """sleep 0.2; sqlite3 ledger.db ".timeout 60000" "VACUUM INTO 'backup.db'" && sqlite3 ledger.db ".timeout 60000" ".restore backup.db" """
        )
        for flag in ("--change", "--accept-loss"):
            subprocess.run(
                [common.LARKWIRE, "ledger", "identity", flag],
                env={"LARKWIRE_LEDGER": "ledger.db"},
                check="--old-edge" not in sys.argv,
            )
    report = json.loads(phone.communicate()[0])
    missed = [it for it in range(12, 40) if not RUNS[f"/{it}"]]
    print(f"{len(missed)} of 28 new payments never ran; the phone counts {report['failed']} failures")
    print(Path("history").read_text().splitlines()[-1][:400])
    return missed


main(shows)
