#!/usr/bin/env python3
"""A payment that answers with an event stream is cut off when its phone leaves, and the ledger says that it ran.

The backend reports progress for 3 s and then commits. Like most servers, it stops a handler whose connection is reset.
The phone leaves after the first event. The control answers the same lines as application/x-ndjson.
A second case lets the backend die after its head: that has to be `unknown`, and be listed for the operator.
"""

import subprocess
import time

from common import *


def shows():
    kind = "application/x-ndjson" if CONTROL else "text/event-stream"
    committed, aborted = [], []

    def answer(request):
        try:
            request.peer.sendall(chunked(200, f"content-type: {kind}"))
            for step in range(15):
                request.peer.sendall(chunk(b"data: working %d\n\n" % step))
                time.sleep(0.2)
                if request.target == "/dies" and step == 2:
                    return None
        except OSError as error:
            aborted.append(error)
            return None
        committed.append(request.target)
        return chunk(b"data: paid\n\n") + chunk(b"")

    edge, showed = Edge(Backend(answer)), False
    for path in ["/phone-leaves", "/dies"]:
        flags = [
            edge.url + path,
            "--handle",
            FOLDER / path[1:],
            "-H",
            "authorization: Bearer ann",
            "-d",
            '{"cents":1250}',
        ]
        phone = start(LARKWIRE, "request", "--ca", CA, *flags, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        need(b"working" in phone.stdout.readline(), "no event came")
        if path == "/phone-leaves":
            phone.stdout.close()  # as with `| head -1`: it closes its connection and exits
        phone.wait()
        time.sleep(5)
        status, resumed = ask(*flags, "--status"), ask(*flags)
        print(
            f"{path}: committed {committed.count(path)}, backend's write failed with {aborted}, doubts {len(edge.doubts())}"
        )
        print("  status:", status.text)
        print("  resume:", resumed.text)
        showed |= path not in committed and status.out.startswith(b"completed")
        aborted.clear()
    return showed


main(shows)
