#!/usr/bin/env python3
"""A backend dies in the middle of a payment's event stream or long answer. The ledger says that it ran, with no doubt.

With --control it dies at the same step of a short NDJSON stream, which leaves the key in doubt as promised.
"""

from rig import *


def case():
    def answer(request):
        kind = "text/event-stream" if request.target == "/events" else "application/x-ndjson"
        padding = b" " * 30_000 if request.target == "/long" else b""
        request.peer.sendall(f"HTTP/1.1 200 OK\r\ncontent-type: {kind}\r\ntransfer-encoding: chunked\r\n\r\n".encode())
        for step in range(4):
            request.peer.sendall(chunk(b"data: step %d%s\n\n" % (step, padding)))
            time.sleep(0.3)
        # It dies before it commits.

    edge, shows = Edge(Backend(answer)), False
    for path in ["/short"] if CONTROL else ["/events", "/long"]:
        key = str(uuid.uuid4())
        payment = [edge.url + path, "-d", "cents=1250", *keyed(key)]
        first = curl(*payment)
        assert first.code != 0 or first.status == 502, first.text
        time.sleep(0.5)
        retry = curl(*payment)
        is_listed = key.encode() in command(LARKWIRE, "ledger", "list", "--ledger", edge.ledger).body
        print(f"{path}: the retry got {retry.text}. Listed as in doubt: {is_listed}")
        shows |= retry.verdict == "completed"
    return shows


main(case)
