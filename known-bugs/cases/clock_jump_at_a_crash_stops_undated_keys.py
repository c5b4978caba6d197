#!/usr/bin/env python3
"""A lone PostgreSQL server crashes, and is back in a moment with its clock two hours ahead. The edge, which has run all
along, then refuses undated keys as if a backup had been restored.

--control restarts it with the right time.
"""

import os
from pathlib import Path

from rig import CONTROL, FOLDER, Edge, ledger, main, need, run, till, until
from rig.postgres import database


def pay(edge):
    return need(until(lambda: (it := edge.pay()).status != 503 and it, 60, 0.5), "the ledger does not answer")


def shows():
    url = database()
    ledger("init", store=url)
    edge = Edge(till(), ledger=url)
    need(pay(edge).status == 201, f"the first payment did not run: {edge.log.read_text()}")

    control = [max(Path("/usr/lib/postgresql").glob("*/bin")) / "pg_ctl", "-D", next(FOLDER.glob("postgresql-*/"))]
    library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
    clock = {} if CONTROL else {"LD_PRELOAD": str(library), "FAKETIME": "+2h", "FAKETIME_DISABLE_SHM": "1"}
    run(*control, "restart", "-m", "immediate", "-l", "restart.log", user="postgres", env=os.environ | clock)
    answer = pay(edge)
    print(answer.text)
    return answer.status == 412


main(shows)
