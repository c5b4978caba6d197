#!/usr/bin/env python3
"""L18: after a restore and `ledger identity --change`, "new keys from Larkwire's client run".

An idle app has a connection. Its edge crashes, and the ledger is restored as docs/ledger.md prints. The app then makes a new
payment. With `--drain` the edge stops on SIGTERM, while the phone has no signal. The control leaves out the restore.
"""

import asyncio
import os
import sys
import time
from pathlib import Path

from common import CONTROL, LARKWIRE, RUNS, Edge, carrier, main, sh


async def play():
    sys.path.insert(0, os.environ["BINDINGS"] + "/python")
    from larkwire import Client, Config, Header, Request

    air = carrier() if "--drain" in sys.argv else None
    edge = Edge(443, host="10.0.0.11" if air else "127.0.0.1")
    client = Client(
        Config(
            edges=["10.1.1.11" if air else "127.0.0.1"], server_name="api.test", root_pem=Path("cert.pem").read_text()
        )
    )

    async def pay(path, **how):
        headers = [Header(name="authorization", value="Bearer 5f1c")]
        try:
            response = await client.send(
                Request(url=f"https://api.test{path}", method="POST", headers=headers, body=b"{}", **how)
            )
            return print(path, response.head.status)
        except Exception as error:  # noqa: BLE001
            print(path, type(error).__name__, str(error)[:200])
            return error.handle

    await pay("/before", add_key=True)
    assert RUNS["/before"] == 1
    sh("""sqlite3 ledger.db ".timeout 60000" "VACUUM INTO 'backup.db'" """)
    time.sleep(5)  # noqa: ASYNC251
    if air:
        air.say("dark 1 1")
        time.sleep(0.2)  # noqa: ASYNC251
    edge.process.terminate() if air else edge.process.kill()
    edge.process.wait()
    if air:
        air.say("dark 1 0")
    if not CONTROL:
        sh(
            f'sqlite3 ledger.db ".timeout 60000" ".restore backup.db" && LARKWIRE_LEDGER=ledger.db {LARKWIRE} ledger identity --change'
        )
    edge.start()
    time.sleep(15)  # noqa: ASYNC251
    if handle := await pay("/new", add_key=True):
        sh(f"LARKWIRE_LEDGER=ledger.db {LARKWIRE} ledger identity --accept-loss")
        await pay("/new", handle=handle)
    await pay("/next", add_key=True)
    print("runs of the new payment:", RUNS["/new"], "doubts:", edge.doubts())
    assert RUNS["/next"] == 1
    return RUNS["/new"] != 1


main(lambda: asyncio.run(play()))
