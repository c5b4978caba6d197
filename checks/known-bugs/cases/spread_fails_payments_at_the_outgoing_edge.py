#!/usr/bin/env python3
"""Right: "Add a shard" fails no payment: "Payments go on throughout".

Steps 2 to 4 run as printed, one after the other. Step 3's reload is a take-over, and its check reads the new edge's
metrics. A third party has begun to send its payment to the old edge, which still has the shorter list.
--control waits for the old edge to exit before step 4.
"""

import http.client
import re
import ssl
import threading
import time
import urllib.request

from kits.tools import change, reload
from rig import CA, CONTROL, Edge, key, ledger, main, need, till, wait_until
from rig.postgres import database

PAYERS, statuses = 20, []


def pay_steadily(edge: Edge, stop: threading.Event) -> None:
    """One kept connection. Each body follows its head by 3 s, as on a bad link."""
    context = ssl.create_default_context(cafile=CA)
    connection = http.client.HTTPSConnection("localhost", edge.port, context=context)
    while not stop.is_set():
        connection.putrequest("POST", "/pay")
        for name, value in {"idempotency-key": key(), "authorization": "Bearer ann", "content-length": "4"}.items():
            connection.putheader(name, value)
        connection.endheaders()
        time.sleep(3)
        connection.send(b"1250")
        response = connection.getresponse()
        response.read()
        statuses.append((response.status, response.getheader("larkwire-reason")))


def shows() -> bool:
    first, second = database(), database()
    shards = f"{first} {second}"
    ledger("init", store=first)
    edge, stop = Edge(till(), ledger=first), threading.Event()
    payers = [threading.Thread(target=pay_steadily, args=(edge, stop), daemon=True) for _ in range(PAYERS)]
    for payer in payers:
        payer.start()
        time.sleep(3 / PAYERS)

    ledger("join", store=shards)
    change(edge, first, shards)
    need(reload(edge) == 0, "the reload succeeds")
    metrics = "http://{}/metrics".format(re.findall(r'admin = "(.*)"', edge.config.read_text())[0])
    shards_up = re.compile(rb"^larkwire_ledger_shard_up.* 1$", re.MULTILINE)
    wait_until(lambda: len(shards_up.findall(urllib.request.urlopen(metrics).read())) == 2, "both shards are up")
    if CONTROL:
        edge.process.wait(40)
    ledger("spread", store=shards)

    time.sleep(4)
    stop.set()
    for payer in payers:
        payer.join()
    failed = [it for it in statuses if it[0] != 201]
    print(len(failed), "of", len(statuses), "payments failed:", set(failed))
    return bool(failed)


main(shows)
